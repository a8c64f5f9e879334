# ceremony-7: a cheated member of a retired epoch waited 13.5 minutes

**Found by** a model that tested the ceremony, on real processes.

**Symptom.** A member returned after its epoch had retired, complained, and stayed in `recovering` for 75 s at 61 members and 812 s at 150.

**Cause.** A holder loads a retired ceremony on the victim's first frame, and must sync with `f+1` members before it signs a reveal. A finished, retired ceremony
starts no sync for its connections. When the complaint arrived, only the periodic syncs began: one peer every 2 to 30 s.

**Fix.** When its periodic syncs resume, a member queues a sync with each connected member that has had none.

**Cost.** Each holder compares digests once with every connected member.

**Test.** `TestCheatedMemberOfRetiredEpochRecoversWithoutPeriodicSyncs`.
