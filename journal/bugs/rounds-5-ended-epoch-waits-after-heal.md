# rounds-5: an ended clock-paced epoch's unsigned rounds waited minutes after a heal

- **Found by:** a model that read the fix of beacon-1. It is shown in `beaconsim` only.
- **Symptom:** After a partition of 5 or 10 minutes, the rounds were signed 214 to 224 s after the heal. That took a heal that opened no gossip link:
  otherwise they took at most 4 s.
- **Cause:** A member kept dialing the unreached members only while a round had its own timers. No round of an ended clock-paced epoch has, so the
  dials followed backfill's backoff.
- **Fix:** It keeps dialing while it lacks any due round that the members produce. The same cases take 2 s.
- **Cost:** One dial per second, member and such epoch, until the rounds exist or the epoch is pruned.
- **Test:** `TestUnsignedRoundsOfAnEndedEpochFollowAHeal` fails without the fix.
