# test-1: `TestRoundNeedsExactlyThresholdMembers` failed now and then

- **Found by:** CI, under the race detector.
- **Symptom:** Round 2 came after 3.12 s instead of 120 ms.
- **Cause:** The test stopped a member at the instant at which it received round 1. Without the last two due rounds, a member waits 3 s
  for [statements of the end](../../docs/integrate/handover.md). In 1,228 instrumented runs, 15 failed, and in 15 the member lacked round 1.
- **Fix:** The test first requires round 1 on that member, without a delay. Its limits are unchanged, and it passed 1,211 of 1,211 runs.
