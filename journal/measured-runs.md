# One command for where the time goes

## The problem

The [first table](time-at-full-size.md) needed a throwaway driver and seven scripts. `bench/timetokey` ran only a first epoch on an idle network, so the published
figures hid the slow handovers. The driver had two flaws of its own: hosts on thin links learned of an adoption late and released other rounds than the rest, which
spoiled the rounds of one run at 512; and a restart erased a member's timeline.

## When the chain adopts an epoch

| Option | Result |
|---|---|
| One observer releases to all nodes, as `testnet observe` does | Adds a wide-area delay to every round. Not built again. |
| Each host polls a reference node for the certificate | The earlier driver. The poll shares the thin link with the dealings, so hosts disagree exactly in the runs that matter. |
| **A fixed time** | Chosen. Announcements, rounds, churn and faults are functions of the flags and the clock. A restarted host needs no state but its nodes' disks. |

The fixed time costs machine time: the delay must cover the slowest key. A first guess of 45 s was too short for 32be1b4 with 150 members on five cores, which needed
50 s. Nothing in the tables showed that, so the report now warns of it.

## What is recorded

- Phases come from the event stream as they happen, and from the member's own timeline after its key. The earliest time of each phase counts, over all processes of a node.
  A power loss takes up to a second of the record.
- Cores and processes are sampled four times a second, as differences, so a restart needs no special case. `/metrics` is read twice per handover, because it took up
  to 20 s under load. So a killed process's counters are lost, and a restarted member's count from its start.
- Shares are checked after the last block, and the report verifies each distinct round once. Neither takes CPU time from a ceremony.
- With 200 nodes on one host, 2.2 minutes gave a file of 667 kB. The driver used 9 CPU-seconds in 126 s, releases included: 0.04% of a core per node.

## The limit

The first table took the cryptography's time from a profile of the release. That limit falls whenever the code gets faster, and differs between two executables that alternate.
The report counts what any member must do, at the libraries' speed: per dealing a burn, a hash, a signature check, a decryption and `t` point additions, and a quorum's signatures in six steps.
That is 55 ms at 150 members, against the 0.5 s that was published. So ratios to this limit are far higher than those of the first table, unless the burn or a link dominates.

The unit costs were first measured once, for 25 ms. The same run then had limits of 0.16 and 0.26 s, probably from a busy sibling thread. They are now measured once per epoch, and the lowest count.

## Runs

All used five cores of a shared Intel Xeon virtual machine, and passed every check. [Time to key](../docs/performance/time-to-key.md) has the alternating runs at 48 members.

- **Four hosts in network namespaces,** one core each, 32 members, one host's download capped at 8 Mbit/s: a handover without a fault, with a third stopped, with a region
  killed, and with every host's command killed and started again. Both executables completed it. The kernel had no `netem`, so links had no delay.
- **150 members of 200,** once each. The five cores were saturated, so this shows overload, not speed.

| | Last key, first epoch / handover, s | CPU in the handover, median member, s | Rounds in the ceremony, p50 / p99, s | Idle before it, ms |
|---|---|---|---|---|
| 32be1b4 | 23.2 / 50.2 | 1.55 | 5.8 / 14.6 | 274 / 576 |
| ca725fc | 14.8 / 34.0 | 1.13 | 1.6 / 6.8 | 159 / 279 |

With a third stopped 250 ms after the start, the time depends on whether a victim had dealt: 2.6 to 2.7 s if all had, else 3.7 to 4.7 s. ca725fc lacked one to four dealings in all three runs,
and 32be1b4 in one. Why is not traced; three runs may be chance.

## Traffic by kind

The transport reads a frame's kind from its first protobuf fields, in 0.1 µs and without an allocation. The kinds come from the descriptors, so a new payload needs no
change. The alternative, a kind passed by every sender and charger, would have touched each service. A charge belongs to the frame of that peer that is being handled. That is wrong
only if the peer's mesh and gossip frames are handled at the same moment.

## Throttled budgets

Each charge refilled every throttled account. They are all refilled equally, so one counter and a heap of deficits do the same. With 1,000 throttled peers a charge took
3.06, 3.26 and 3.27 µs, and now 0.19 to 0.20 µs. An account whose deficit is refunded now leaves at once; before, it kept a share of one more refill.

## The scenario `moves`

Its first form drew the disks at random. On the rules of 32be1b4, a committee of 7 then lost its quorum only in the last of ten handovers, because the same members were emptied
repeatedly. Empty disks now go to members that never had one, and those rules fail in the fourth handover.

A run with 31 members got all 11 keys, and then failed: one node lacked the first announcement. The history showed a fault of the simulated chain node. The node's disk was copied
while it was being sent the old announcements, newest first, and after the restore the chain node stopped at the first epoch that was present. It now sends all after any loss.
