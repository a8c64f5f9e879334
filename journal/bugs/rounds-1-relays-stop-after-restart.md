# rounds-1: one restart stopped a beacon that non-members relay

**Found by** a model that tested the fix of [K19](K19-signers-behind-non-members.md).

**Symptom.** With a period of 2 s and exactly `t` signers, no node got a round for 56 s after one signer's restart.

**Cause.** After a start only the due clock-paced round has timers, so the stall's first round was no probe on that member. Only every 32nd remained.

**Fix.** A clock-paced stall probes with one round per 6 s.

**Cost.** During a halt of a clock-paced beacon, every validator verifies up to `t` partial signatures per 6 s.

**Test.** `beaconsim.TestRelaysThroughNonMembersResumeAfterARestart`.
