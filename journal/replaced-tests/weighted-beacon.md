# Tests changed for the beacon by weight

None was removed. With equal weights each assertion is unchanged, except the limit in the first row.

| Test | Change |
|---|---|
| `TestDecodeMessageRejectsFieldsOutOfRange` | The highest position is 2,000 instead of 1,000. It also rejects a partial signature above the size of weight `f`. |
| `TestCollectorKeepsBoundedPartialsAboveItsMarkAndSignsNone`, `TestInvalidPartialIsNotRelayed`, `TestOwnPartialIsNotAggregatedAfterTheEpochsEnd` | The 96 zero bytes moved from `Message.Signature` to `Message.Partial`. |
| beaconsim's `checkDelivery`, `watchBlock`, `mayWaitForClocks`, `hasMajorityAhead` | They sum weights. Where they subtracted the member itself from a count, they subtract the heaviest signer's weight. |
| beaconsim's strategy `invalidPartials` | It flips one bit of the last share's valid signature, instead of sending zeros. |
| epochsim's `drawAnnouncement` | Every second announcement that had version 2 has version 3, with weights. |
