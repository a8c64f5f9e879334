# Where the time goes when the quorum needs the slowest machine

## Questions, written before the runs

The [previous runs](time-after-the-redesign.md) left these. One machine has neither steal time nor link delay, nor cores for so many members.

1. **How far above the burn's floor are threshold dealers on a real chain's stakes,** with nobody and with the heaviest third down? The first attempt's epochs overlapped. Smallest cluster: 30 machines.
2. **Is the stall with a third stopped gone, and what does a restart of all cost now?** The simulator reproduces what we know, and hid the stall before. Smallest cluster: 64 machines for 512 members.
3. **Do fewer frames, steps and CPU-seconds bring 1,000 members within their targets,** and what does the loss of a region cost? Smallest cluster: 125 machines.
4. **Does a committee of 150 reach its key in 1.5 s without the wait for reports,** and how do its rounds compare with the release's? Smallest cluster: 25 machines.
