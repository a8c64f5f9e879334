# links-5: samples ended the backoff of lost polls

**Found by** a model that tested the fix of [K21](K21-only-silent-links.md). An `auto` node that could win no poll made twice as many dials, for good.

**Cause.** The report of each new outbound link counted as a possible heal. **Fix.** A sample's report is ignored.

**Cost.** None. **Test.** `TestSamplesDoNotRepeatAPollThatCannotBeWon`.
