# beacon-9 and three other replies of the read routes

Models that tested the beacon found these. None of the fixes costs anything else.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `/public/latest` waited 11 s in an epoch without a round. | It waited 1 s, and then like a read by number. | One wait of 1 s. | `TestReadOfTheNewestRoundWaitsOneSecondIfThereIsNone` |
| `/health` was 503 at round 2^64-1. | `NewestRound+1` overflowed. | Subtract from the due round. | `TestBeaconIsHealthyAtTheHighestPossibleRound` |
| `/v1/beacon/latest` served ended epochs while an empty disk was repaired. | Each old chain-paced epoch is active until the next has a round, and its rounds have no age. | 503 if the peers report that the epoch has ended. One honest report of the epoch overrides that. | `TestReplayingNodeServesNoEndedEpochAsTheLatest` |
| Each read of a pruned epoch reloaded all epochs under the beacon's lock. | A missing epoch always marked them as stale. | Only a changed snapshot does. | `TestReadsOfAPrunedEpochReloadNoOtherEpoch` |
