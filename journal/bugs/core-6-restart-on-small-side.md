# `f+1` connected members declare no failure if one has restarted

**Open. Found by** a model that tested the core.

**Cause.** Catch-up needs `f+1` other members, and the side has `f`.

**Why it stays.** Those `f` can be exactly the members that missed a success, which a snapshot of this disk would have forgotten. `f+1` others always include one that took part. G5 promises that count.
The histories of [core-8](core-8-restart-with-few-links.md) reach members without a link, but this side has no further member to ask.

**Test.** `TestSideOfFPlusOneDeclaresFailureAfterRestart`, an expected failure.
