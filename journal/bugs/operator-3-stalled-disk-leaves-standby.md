# A process on a stalled disk left standby without a record

**Found by** a model that tested the operator's tools. After one restart of the spare, both stayed active.

**Cause.** Standby ended before the superseding record was synced, and only a synced record is sent.

**Fix.** Standby ends when the takeover is synced. A process on a stalled disk therefore stays in standby.

**Test.** `TestProcessWithStalledDiskStaysInStandby`.
