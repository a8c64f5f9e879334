# Where the time goes after the deletions

## Questions, written before the runs

1. **Does a power loss of 1,000 members end in a key?** On the fourth release it did not, in two of two runs. The clock queries are deleted, but a patch that only
   disabled them still left 17 members without a share after 65 s. One machine cannot answer it: a ceremony needs about 5,000 CPU-seconds and 270 GiB. Smallest
   cluster: 125 machines with one member per core.
2. **What does the target's size look like now,** with 512 members of which a quarter have thin links? The mathematics, the round files and the epochs' machine have all
   changed, and the next work on speed must start from this table. Smallest cluster: 64 machines.

These are also the first runs of `tuvara testnet run` on separate machines.

## Method

Commit ccbd931, protocol version 2, all dealers, `--burn 0s`, a round every 400 ms, 10 address changes per second, a lead time of 10 s and a third replaced. Virtual machines with
8 cores, one member per core, round trips of 90, 160 and 240 ms through tunnels that use those cores, and an MTU of 60,000. The machines of the larger run lacked AVX-512. At 512,
16 machines had 200 Mbit/s each way. The power loss dropped unsynced writes 2 to 5 s after the start, and the nodes started again at 7 s. The runs cost 150 and 60 core-hours.

The full tables of phases, use of the cores, causes of the tail and bytes by kind are in the reports for [512](reports/deletions-512.md) and [1,000](reports/deletions-1000.md) members.
The release's figures are from [earlier runs](time-at-full-size.md) on other machines, and did not alternate with these.

## Results

Seconds from `ceremony_start`. Each row is one run.

| Members | Fault | Key: half / 90% / last | Last, without steal time | Limit | Target | Release, last |
|---|---|---|---|---|---|---|
| 512 | None | 9.2 / 14.9 / 28.9 | 19.4 | 5.4 | 7 | 22 to 25 |
| 512 | None | 8.9 / 16.5 / 24.0 | 22.8 | 5.4 | 7 | |
| 512 | 170 stop | 18.7 / 18.8 / 18.8 | 18.7 | 5.4 | 8 | 18 to 20 |
| 512 | All killed | 12.3 / 20.9 / 27.8 | 19.5 after the restart | 5.4 after it | 10 after it | 39 after it |
| 1,000 | None | 10.8 / 11.9 / 21.4 | 14.8 | 0.8 | 9 | 24 to 42 |
| 1,000 | 333 stop | 33.0 / 33.0 / 33.3 | 33.0 | 0.8 | 12 | 41 |
| 1,000 | All lose power | 81.1 / 85.9 / 119.4 | 100.8 after the restart | 0.8 after it | 15 after it | No key in 343 |

The limit at 512 is 17 MB of dealings at 25 Mbit/s. At 1,000 it counts only the unavoidable curve operations, hashes and signature checks.

1. **The power loss ends in a key, and no frame waits for a budget.** But it misses the target sevenfold, and is slower than the release with the queries merely disabled, which had its
   certificate after 33 s. That run lost power at 5 to 6 s, with more dealings on disk. Whether that explains the difference is not traced.
2. **Repair is now the whole problem.** After the power loss the median member received 582 MiB for a transcript of 62. Fetch replies were 395 MiB of the mean member's, and inventories 91.
   On the one host whose logs I read, nodes closed connections because their backlogs reached 32 MiB, and each reconnection starts another sync. Rounds took 7 s at the median meanwhile.
3. **At 512 nothing has changed, as expected.** All of the last tenth have thin links, and receive 56 to 58 MiB instead of 17. Round 0 failed in every run without a restart.
4. **With a third stopped, members wait.** The first agreement takes 9.8 s at 512 and 20.8 s at 1,000, and they are idle for three quarters of it.
5. **Rounds still queue behind dealings.** During a ceremony they take 126 to 132 ms at p50 and 786 ms at p99 at 512 (target: 130 and 350), and 206 and 2,222 ms at 1,000 (200 and 500).
   The round files removed the shared commit, but not the queues on the CPU and the wire.

## What went wrong in the runs

- I copied the records of the larger run while two of the 125 hosts were still verifying, so its report says that it is not right. The records hold no verification for one node, and 16 of 929,500
  rounds are unverified. No key, share or round was wrong. The smaller run verified everything.
- A member that was paused during a commit reports `disk_stalled` when it resumes.

## Runs at 150 on one machine

Protocol version 3 on 17 cores, one run each. The members share those cores, so the times say nothing about the protocol. The history checker found no violation in any.

| `tuvara devnet` with | Commit | Result |
|---|---|---|
| `--faults moves --committee 150 --burn 20ms` | 1268075 | Ten handovers. Before each, 50 members moved with empty, old and kept disks, and no operator's step. All 150 dealt and had the key in every epoch, after 35 to 40 s. |
| `--committee 150 --faults kill:dealing --burn 1ms --beacon-period chain` | 7ef78cd | 49 killed; 112 dealers qualified, and all members had the key after their return. |
| `--committee 200 --total-weight 512 --dealers threshold --faults kill-heaviest --burn 20ms --beacon-period chain` | 7ef78cd | 163 members, the 11 heaviest killed: 38 dealers. The next epoch, without a fault, needed 11. |
