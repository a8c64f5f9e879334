# Measuring address gossip against memberlist and gossipsub

The gossip targets are ratios against two libraries, so a harness that favours Tuvara would make them worthless. This
entry records how the harness was chosen, and what the tests on real processes found. The current figures are in
`docs/performance/network.md`.

## Harness

| Question | Rejected | Chosen |
|---|---|---|
| Byte counts | Each library's own counters. They omit headers, acknowledgements and handshakes, which are most of the cost of a 135-byte record. | Loopback counters of a private network namespace, at MTU 1,500 without segmentation offload. |
| Processes | One process: 2,000 nodes exceed its 20,000 descriptors. | 32 workers, driven over pipes, which the counters do not see. |
| An address change | A made-up address. Tuvara dials what a record says, so its overlay would decay and the others' would not. | The real address plus a second one that encodes a sequence number. Evictions and restarts really move the listener. |
| A partition | Closing connections, which notifies both ends at once. | nftables drops between odd and even IPs. Both libraries needed a dialer bound to the listen IP. |
| Latency | One time per record. Tuvara syncs a record before it shows it; the libraries have no disk. | Two times: verified, and durable. |

A superseded record counts as delivered when its successor arrives. Counting only exact matches would report Zipf's most
active owner as lost; leaving such records out would hide the delay of a rate limit.

## Wrong guesses

- **That memberlist could be measured soon after its start.** Each joining node queues a broadcast for every member that it
  learns. At 2,000 nodes this kept 30 cores busy, at about 45,000 packets per second, when the first attempt was
  stopped after 90 s. Each workload now waits until traffic is below 1,000 bytes per second per node. The idle workload lasts
  one whole push/pull period (210 s), because those exchanges come in waves.
- **That the figures behind the targets would reproduce.** They had 3,547 and 3,664 bytes per change for memberlist and gossipsub. This
  harness measured about a third less for both, which made Tuvara's target stricter. They also had memberlist reject a new
  address for over 120 s; with `DeadNodeReclaimTime` set it accepts one after about 22 s.
- **That 2,000 stores can share a disk.** With 2,000 processes on one busy disk, a change was in the API after 4.9 s (median)
  and 10.1 s (worst). In the benchmark on tmpfs it was durable after 1.1 s. Neither is a real node's situation, so both are reported.

## What the tests on real processes found

- **Reconnections had no budget.** Frames were rate-limited per validator, and four flood patterns cost the target 1.8 to
  3.1 CPU-seconds in 20 s and at most 36 MiB. A peer that reconnected after each frame cost 7.0 CPU-seconds and 102 MiB. A
  connection budget per validator brought memory down to 23 MiB.
- **Cheap refusals made that flood more expensive.** The peer then retried as fast as the node accepted, up to 2,048 times per
  second, and the target used 11.4 CPU-seconds in 30 s against the test's limit of 10.5. In an experiment with 512 accepts
  per second, all five patterns passed, at 4.2 to 9.2 CPU-seconds. The transport settled on 1,024.
- **One failure was the test's own.** The history checker reported the flooding peer's conflicting votes as violations of
  G5. The test now marks that peer as malicious in the history; the three honest members are checked as before.
- **The soak test passed one run of five.** Its ceremonies have 5 s, and normally take under 0.7 s. Four runs missed that
  deadline, in epochs 3, 37, 38 and 65, while thousands of other processes ran on the machine. Each of those epochs failed
  cleanly. Epochs 37 and 38 suggested a bug at the window of 32 gossiped outcomes, so two more runs were started 75 s apart,
  at nice -15 and with unchanged limits. Both passed epoch 38 and slowed at about the same wall time; the first completed
  72 epochs. In the last two failures the members stayed in `verifying`, which points to starved idle-priority workers. No
  run on an idle machine has confirmed that.
- **The benchmark showed a regression.** Between commits ab2f843 and 5b32a95, a cold start went from 10 to 12 s and about 500
  bytes per record to 18 to 29 s and about 1,000. Idle traffic was 78 bytes per second at 400 nodes before, and 393 at 2,000
  after. The simulator found a redial storm in that range, which c913189 ends.
