# Members that start after `ceremony_start` never abort

**Intended. Found by** a model that tested the ceremony. The epoch stays `timed_out`.

**Cause.** Only a process that ran before `ceremony_start` grants the permission to abort.

**Why it stays.** A disk without any record of the epoch is byte for byte a backup from before it, whose member may have confirmed. Storing the age of the directory would let every such backup abort, unless its operator created `confirm-takeover`. Syncs do not exclude a success either: of 4 connected members of 7, only 2 need to have confirmed.

Syncs with `2f+1` other members, none of which holds a precommit of stage 2, would exclude a confirmation. That rule was not added: it needs more than a quorum running, so it
misses the reported case, and one malicious precommit disables it.

**Test.** `TestMembersThatStartAfterCeremonyStartTimeOut`.

The status page's test met this bug by accident. Its `ceremony_start`, truncated to a millisecond, fell within a millisecond of the last
node's start. That node then did not abort: once in CI, and in about a quarter of 160 repetitions of the setup. The test now starts its nodes a second earlier.
