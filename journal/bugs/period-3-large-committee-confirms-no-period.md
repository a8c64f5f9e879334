# period-3: the members of a large committee cannot confirm an outdated period

- **Found by:** a model that read the rules for witnesses. It was reproduced in a unit test only.
- **Symptom:** After a period change under the second release, a node that holds an older version 1 epoch's right period replies 503 for its due times,
  for as long as at least half of its voting peers joined after that epoch's start. Rounds are still served by number.
- **Cause:** Witnesses report on gossip links, of which a node has at most 32. So it cannot hear most members of a large committee.
- **Fix:** None. Most of the members among its peers would let a few that dial it confirm a mistaken period, which turns a 503 into a wrong due time.
  Reports on the mesh would help only the members of the active epoch, and were not built. The wrong answer with the same cause is the third fix of [retention-4](retention-4-corrected-period-keeps-wrong-times.md).
- **Test:** `TestMembersConfirmOutdatedPeriodInCommitteeOfAnySize`, an expected failure.

**Closed.** The [witnesses are deleted](../period-witnesses.md). A node serves its stored period, or else that of its network file.
