# beacon-6: superseded epoch keeps signing

- **Found by:** a model that tested the beacon.
- **Symptom:** A clock-paced epoch kept signing after a chain-paced one was active.
- **Cause:** It took its end from a clock-paced successor that the chain-paced epoch had overtaken.
- **Fix:** A successor without a round gives no end once a later chain-paced epoch has started. A comparison of times would not do: the end would return when that successor's `epoch_start` passes. If the successor did start and never had a round, the last missed rounds of its predecessor stay unsigned.
- **Tests:** `TestChainPacedEpochEndsPredecessorOfEpochThatNeverStarts`.
