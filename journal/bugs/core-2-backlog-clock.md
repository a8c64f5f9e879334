# core-2: a wrong clock disabled the burn's escalation

**Found by** a model that tested the core with wrong clocks and CPU quotas.

**Symptom.** With `f` members down, a member whose clock was an hour wrong never escalated beside a busy chain node, and the epoch got no key.

**Cause.** The ceremony corrected its clock, but the worker pool did not. A slow clock added its error to the time left. With a fast one the phase was `done`, so the ceremony reported no jobs.

**Fix.** The backlog, the job count and the order of ceremonies use each ceremony's corrected clock. It has no cost.

**Test.** `TestBacklogFollowsCorrectedClock`.
