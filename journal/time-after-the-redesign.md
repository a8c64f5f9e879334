# Where the time goes after the redesign of dissemination, repair and coordination

## Questions, written before the runs

1. **Do the windows that follow queueing delay work on real links?** One machine has no link delay, and the simulator's TCP is a model. The target needs 512 members with a quarter on
   thin links, so the smallest cluster has 64 machines. The first run is short, and serves to find what the simulator hides.
2. **Do 1,000 members reach their key within the targets, above all after a power loss?** A ceremony needs about 4,000 CPU-seconds and 200 GiB. Smallest cluster: 125 machines.
3. **How far above the burn's floor are threshold dealers on a real chain's stakes,** with nobody and with the heaviest third down? About 226 members burn for minutes. Smallest cluster: 30 machines.
4. **Does a committee of 150 pay for any of this,** with packet loss and an MTU of 1,500, beside the release? And do rounds take one wide-area hop? Smallest cluster: 25 machines.
