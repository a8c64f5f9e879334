# A restarted member with at most `f` links never votes again

**Open. Found by** a model that tested the core. With `f` others down, the epoch gets no key.

**Cause.** That of [core-6](core-6-restart-on-small-side.md).

**Why it stays.** All `f` peers may be malicious and hide a forgotten vote. A safe fix needs signed statements of further members about this member's messages, relayed with a nonce. That was not tried.

**Test.** `TestRestartedMemberWithFewLinksResumes`, an expected failure.
