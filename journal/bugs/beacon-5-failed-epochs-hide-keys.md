# beacon-5: failed epochs hide keys

- **Found by:** a model that tested the beacon.
- **Symptom:** With a schedule and an empty disk, a node never learned of retained epochs behind 33 failed ones.
- **Cause:** Failed epochs filled gossip's window.
- **Fix:** Gossip offers every retained epoch, and repeats the offers in rotation. See [retention](../retention.md) for the rule and its cost.
- **Tests:** `TestFailedEpochsDisplaceNeitherActiveEpochNorPredecessor`, `TestAntiEntropyOffersEveryCertificateOfTheWindow`.

## Late shares

- **Symptom:** In 3 of 14 later runs, two of the five shares arrived only after 66 s.
- **Cause:** A node loads four retired transcripts at a time, and dropped the requests for others. A position stayed taken for 10 s after the last frame, and the
  member's retries follow after 2, 6, 14 and 30 s. A trace of real processes showed the fifth epoch refused four times, and served after 30 s.
- **Fix:** A node keeps each member's last request, and answers it in the epoch's turn. An epoch yields its position after 2 s without a frame, to the one whose last turn is the oldest.
- **Cost:** Up to 4 KiB per member and retired epoch. A malicious member can make a node load four transcripts every 2 s instead of every 10 s.
- **Test:** `TestMemberObtainsSharesOfMoreEpochsThanAreServedAtOnce` fails without the fix. On real processes, six runs took 3 to 4 s.
