# K7: a dealer that cheated a slow member stayed qualified

**Found by** the simulations of [readiness](../readiness.md), where it was accepted as a trade-off.

**Symptom.** The victim was 8% slower than the others, and reached the cheater's dealing last. Its complaint came 30 s after the second agreement.

**Cause.** Burns ran by ascending dealer. No wait can help: 8% of the burns are three times the complaint window.

**Fix.** After the first decision, each finished job also checks the last unchecked dealing of the queue, without a burn. An invalid one moves to the front. The check's result is discarded:
the complaint comes from the dealing's job, after its full burn. A member that is up to about twice as slow as the others complains in time.

**Cost.** Half of the dealings are checked twice. That is skipped if a burn is shorter than 50 checks, so it adds at most 1%.

**Open in version 1.** Its value lists reports, and the victim's report follows all its burns. Others could report the complaint, but then a report would depend on timing, and a member
with an empty disk could sign two. The dealer stays `qualified`, with `invalid_dealing` evidence, and the victim recovers its share. The same holds in both versions for a victim that is offline.

| Rule for version 1 | Why not |
|---|---|
| Only a directory that may vote reports, and it adds the others' complaints | A spare or a rollback on an earlier release still signs the plain report. The two conflict, so a cheating dealer could get an honest validator penalized. |
| A victim reports early, from checks without a burn | It publishes the results of checks that had no burn. |
| Members wait for a complainer's report beyond `complaint_window` | Two malicious members, a dealer and its victim, could use the whole wait in every ceremony. |

**Test.** `TestDealerThatCheatsSlowMemberIsDisqualified`, an expected failure in version 1.
