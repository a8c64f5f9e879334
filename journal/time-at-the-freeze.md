# Where the time goes at the freeze of version 3

## Questions, written before the runs

One machine has neither cores for so many members, nor steal time and link delay. The [previous runs](time-with-slow-machines.md) left these.

1. **How far above the floor is the full burn with all dealers at 150,** with 49 stopped? It was never measured on this design. Smallest cluster: 25 machines.
2. **Do the stopped members get their shares** with threshold dealers and the burn, and what do cheaper rounds gain there? Both earlier runs ended too early. Smallest clusters: 25 and 30 machines.
3. **Does the target hold at its full size,** 512 members among 4,000 validators, and how does the release compare on the same machines? Smallest cluster: 99 machines.
4. **What do 1,000 members need on the final code,** above all after a power loss of a region and of all, and how do the release's rounds compare? Smallest cluster: 125 machines.
