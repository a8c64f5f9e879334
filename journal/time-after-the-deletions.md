# Where the time goes after the deletions

## Questions, written before the runs

1. **Does a power loss of 1,000 members end in a key?** On the fourth release it did not, in two of two runs. The clock queries are deleted, but a patch that only
   disabled them still left 17 members without a share after 65 s. One machine cannot answer it: a ceremony needs about 5,000 CPU-seconds and 270 GiB. Smallest
   cluster: 125 machines with one member per core.
2. **What does the target's size look like now,** with 512 members of which a quarter have thin links? The mathematics, the round files and the epochs' machine have all
   changed, and the next work on speed must start from this table. Smallest cluster: 64 machines.

These are also the first runs of `tuvara testnet run` on separate machines.
