# retention-6: fast clock stops signing

- **Found by:** a model that tested the fixes of retention.
- **Symptom:** With exactly `t` members, one whose clock was an hour ahead stopped signing the active epoch when its successor got a key.
- **Cause:** By its own clock it had stored the successor late, so [the end](../retention.md) needed `f+1` statements, and too few members could give one.
- **Fix:** The end also counts as confirmed once the peers' clocks have been before it for 20 s. The beacon can stall for that long.
- **Tests:** `TestMemberWhoseClockIsPastTheSuccessorsStartKeepsSigning`. Without `confirmByClocks` it fails at round 26.
