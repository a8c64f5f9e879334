# An old machine that booted during a DNS failure displaced the spare

**Found by** a model that tested the operator's tools.

**Cause.** Inconclusive rounds delayed a takeover only in standby.

**Fix.** They also delay an active process with a contested record, unless peers reach it there. Cost: up to 2 minutes without a vote after a restore while lookups fail.

**Test.** `TestFailedLookupsDelayTakeoverUntilTimeout`.
