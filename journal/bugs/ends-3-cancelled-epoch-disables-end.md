# ends-3: cancelled epoch disables end

- **Found by:** a model that tested the fixes of epoch ends and the period.
- **Symptom:** After the cancellation of an epoch with a key, members whose chain nodes were behind extended the ended epoch.
- **Cause:** Any later epoch with a key turned the check for an end off.
- **Fix:** No later epoch turns it off before it has started. A statement names its successor, and a member ignores it only if it holds that epoch. The first fix compared
  start times, which failed for a chain-paced epoch and for a replacement with the same start.
- **Tests:** `TestEndHoldsAfterCancellationOfChainPacedEpochWithARound` and `TestEndHoldsIfReplacementHasTheStartOfTheCancelledEpoch` fail with the first fix;
  `TestStatementsOfAnEndHoldAfterACancellationAndExpire`; `spec/succession.pml`.
