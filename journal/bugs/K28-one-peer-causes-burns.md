# K28: one peer made a replaying node burn for ended epochs

**Found by** a model that read the documented limits.

**Symptom.** A member that replayed its chain obtained the share of each ended epoch that one gossip peer still reported: up to eight per report, at one burn per dealing.
A peer whose chain node is behind does that too.

**Cause.** One peer overrode the majority that reported later epochs. That rule keeps a lying majority of gossip peers from deferring the share of an epoch that is in use.

**Fix.** Overriding takes more than `f` distinct peers, and the epoch's connected members count beside the gossip peers. The honest members report an epoch that is in use, so
a lying majority still defers nothing. `GET /v1/beacon/latest` keeps the old rule, because a non-member has no members to ask.

**Cost.** If most of its gossip peers lie and at most `f` peers contradict them, a member obtains a late share only when a round has been missing for 5 s.

**Tests.** `process.TestOnePeerThatReportsAnEndedEpochCausesNoBurn`, `health.TestMoreThanFPeersKeepAnEpochInUseForAMember`.
