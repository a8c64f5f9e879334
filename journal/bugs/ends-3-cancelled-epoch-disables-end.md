# ends-3: cancelled epoch disables end

- **Found by:** a model that tested the fixes of epoch ends and the period.
- **Symptom:** After the cancellation of an epoch with a key, members whose chain nodes were behind extended the ended epoch.
- **Cause:** Any later epoch with a key turned the check for an end off.
- **Fix:** A cancelled one only voids the statements that name its start. A cancelled chain-paced epoch with a round still turns the check off, because its start has no time.
- **Tests:** `TestStatementsOfAnEndHoldAfterACancellationAndExpire`.

**Attempt.** A [patch](../attempts/ends-with-successor.patch) names the successor in each statement of an end. Its five `TestEndHolds…` tests fail without it; they also
cover a late cancellation and a pause, and ends-4 gave 65 extra rounds. It is not applied, because `TestCommitteeWithoutChainNodesStopsAtTheEnd` then violates G9.
Dropping its rule that most gossip peers can state an end should avoid that.
