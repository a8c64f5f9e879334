# Repeated fail-backs took ever longer

**Found by** a model that tested the operator's tools. The seventh took about a minute.

**Cause.** The backoff between superseding records also delayed the end of standby.

**Fix.** It applies only to an active process.

**Test.** `TestEveryFailBackEndsStandbyInTime/stopped`.
