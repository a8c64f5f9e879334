# core-8: a restarted member with at most `f` links never voted again

**Found by** a model that tested the core.

**Symptom.** With `f` others down, the epoch got no key.

**Cause.** Catch-up needed syncs with `f+1` members, and a sync needs a link. The count cannot fall: all `f` peers may be malicious and hide a forgotten vote.

**Fix.** The signed clock readings of [ceremony-6](ceremony-6-false-clocks.md) carry a history: per sync group, the last round in which the witness holds a message of the
requester, and the witness's highest prevote quorums and success. The signature covers the nonce and the member that the history describes. A witness counts like a synced
peer if none of its counters exceeds the requester's. An older disk is a prefix of the member's messages, so the last of each group implies the others. A disk that has
lacked a message is no longer such a prefix, and still needs `f+1` syncs.

| Rejected | Why |
|---|---|
| Signed digests of the witness's inventory | Malicious members can keep two honest inventories different. |
| A list of the requester's message hashes | Its size grows with the rounds, and a relay pays for `n` of them. |

**Cost.** Three fields in the frames of wire version 4, 56 bytes of memory per member and ceremony, and a query every 2 to 16 s while a catch-up lasts over 2 s.
The simulator's catch-up check counts histories beside inventories; its check of the adopted messages is unchanged.

**What remains.** `f+1` other members must be within three links, or within five if few others compete for the proxies, and the members in between must speak wire version 4.
On a path of 9 members of 13, of which 6 restarted together, 3 of 100 runs got no key.
A member that has left standby, or whose disk lacked a message, still needs `f+1` links. Random scenarios with fewer links showed the standby case in 1 of 1,200 runs.

**Tests.** `TestRestartedMemberWithFewLinksResumes`, `TestRestartedMembersOnPathResume`, `TestProxyQueryFloodDoesNotStopRestartedMember`; for safety,
`TestHistoriesDoNotLetMemberForgetItsVotes` and `history_test.go`. `TestRestartedMemberResumesWithWitnessSixLinksAway` is an expected failure.
