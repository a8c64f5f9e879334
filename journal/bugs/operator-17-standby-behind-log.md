# A blocked log kept a process in standby signing

**Found by** a model that tested the operator's tools.

**Cause.** The log line preceded the hook that stops signing.

**Fix.** The hook runs first.

**Test.** `TestStandbyIsReportedWhileLogIsBlocked`.
