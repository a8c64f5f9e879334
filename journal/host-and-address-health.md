# Health for each address, and for a host that is too small or shared

**Addresses.** A probe asked peers to dial the record, and any address that answered was a success. A node with a dead IPv6 address beside a working IPv4 one was healthy until the second failed too.
The request already had fields for one IP and port, but a name would have needed a lookup on the node, which a hidden validator must not make. So the request names an address by its number in the record.
An earlier release ignores that field and reports a success, which can hide a failure but invent none. One peer's failure counts for nothing, because it may lack the family or lie: up to eight are asked, and at least two must fail.
The first design let the spot check itself rotate through the addresses. With a known dead address, it would have noticed the loss of all of them later than within the documented minute.

**CPU.** The projection assumed an idle machine. The pacer's measured speed is no substitute: it exists only during a burn, and at idle priority it is near zero beside any busy program, although escalation would
get half of the core. The node now reads its cores' times every tick. It counts steal time as lost, and half of other programs' time. That is a lower bound of the loss: a program with many threads takes more,
and an idle virtual core shows no steal time.

**Memory.** The estimate is 40 MiB, 80 KiB per member and the dealings: 53, 97 and 179 MiB at 150, 512 and 1,000 members. It was fitted to the peaks of 45, 110 and 185 MiB in the deployment guide.

## Review

A model that wrote none of this found two causes of false alarms by reading. Each has a test that failed before.

- **A working IPv6 address failed** if the asked peers had only IPv4. Gossip links last, so on such a network the warning was permanent, and its action was wrong.
  Now only peers known to have the family are asked, as with `--advertise auto`. A name that has only an IPv6 address can still raise it.
- **The node's own burn counted as another program.** A burn is counted when it ends, and each tick's loss was clamped at 0, so the tick with the burn's end did not
  correct the ticks without one. The clamp is now on the average. I expected a loss of 20% at a burn of 8.5 s, and was wrong: a real node
  still showed 1.0 cores before the change, probably because burns are counted in slices.

A real member on one core needed 34 s of a 90 s timeout, and had no condition. Beside one busy loop it listed `cpu_insufficient` after 49 s, and cleared it 25 s after that
loop's end. `host_too_small` was only read; no run raised it falsely, and no run had a memory limit.
