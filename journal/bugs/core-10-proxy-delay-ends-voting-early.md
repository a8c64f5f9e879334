# core-10: a reading that waited at a proxy ended a member's voting early

**Found by** a model that tested the fix of [core-8](core-8-restart-with-few-links.md), which introduced it.

**Symptom.** All clocks were right. A member with one link restarted twice, caught up, and stopped voting seconds before the deadline. With `f` others down, the epoch got no key.

**Cause.** A reading counts as of its query, and a proxy holds a query for up to 16 s. So `f+1` such readings looked like clocks that are ahead, and moved the
corrected clock. An error under 5 s caused no further query, and a query for a larger one waited at the proxy again.

**Fix.** The member repeats its query while it holds a reading that took over 1 s. Unless it is catching up or a clock provably differs, it waits until 16 s after that
reading arrived, when the proxy is idle. How a reading counts is unchanged.

| Rejected | Why |
|---|---|
| Count a reading as of its arrival | A malicious relay could delay it, and let a member with a slow clock confirm up to 16 s late. |
| Ignore the clocks in the readings of a catch-up | They are the only right clocks that a member with only malicious links knows. |

**Cost.** A query every 16 to 32 s while a member holds a delayed reading. These queries compete with others for the proxies.

**What remains.** A member can still lose up to the last 16 s before the deadline if its last readings were delayed: because it caught up through a busy proxy in about the
last 30 s, because others compete for the proxy, or because its relays are malicious. It cannot tell that delay from a slow clock of its own, so it does not confirm.

**Tests.** `TestProxyDelayDoesNotEndVotingEarly`. `TestProxyDelayShortlyBeforeDeadlineDoesNotEndVotingEarly` is an expected failure.
