# failover-25: a holder's address change can take the fail-back mark

**Open. Found by** a model that tested address records. A confirmed spare changed its addresses 4,032 times. The replaced machine then booted,
and the spare entered standby (2 of 2 runs). A version that came from the clock can need as few as 33 changes.

**Cause.** A holder's address changes count up by one, also through the 32 of every 4,096 versions that mark a fail-back without the right.
Another holder supersedes such a record without a probe. That needs a machine that runs again after the operator has confirmed that it is off.

**Why it stays.** No code was tried. Skipping those versions breaks the third release's promise that a version is the previous one plus one, which the black-box checker requires.
Probing first would make a paused holder yield, which ends its votes ([failover-21](failover-21-paused-holder-yields.md)).

**Test.** `TestReplacedHolderDoesNotOverrideAddressChangeOfSpare` is an expected failure.
