# Standby lasted up to 71 s after the active process hung

**Found by** a model that tested the operator's tools.

**Cause.** A peer relayed the challenge on the hung process's link, and waited without a timeout. Without replies the other process took itself for isolated.

**Fix.** The peer reports the failed probe 9.5 s after the request, and a slow round shortens the following pause. With 11 s, a hang in the middle of a round still exceeded 30 s. Peers of an earlier release have no timeout.

**Test.** `TestEveryFailBackEndsStandbyInTime/hung`.
