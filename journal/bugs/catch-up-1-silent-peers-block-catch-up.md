# catch-up-1: silent peers keep a restarted member with few honest links from voting

**Open. Found by** a model that [reviewed the replaced tests](../replaced-tests/README.md).

**Symptom.** Of 13 members, 4 are connected and silent. Member 1 has one honest link, and restarts 1 s after `ceremony_start`. It stays in `catching_up` for
30 minutes and times out, in 2 of 2 seeds. Every quorum needs it. At 32be1b4 it succeeded, also under a flood of queries.

**Cause.** Catch-up needs syncs with `f+1` members, or with every connected one. The relayed histories of [core-8](core-8-restart-with-few-links.md) are deleted.

**Why it stays.** The wait is intended: a silent peer may be the only honest one, and hold a forgotten vote. No code was tried.

**Test.** `ceremonysim.TestSilentMembersDoNotStopRestartedMemberOnPath`.
