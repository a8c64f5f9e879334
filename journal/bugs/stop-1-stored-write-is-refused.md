# stop-1: a write that was stored during the stop got 503

- **Found by:** a model that tested the clients. It is the rest of [system-8](system-8-half-closed-write.md).
- **Symptom:** With SIGTERM during the commit, a cancellation and a certificate got 503, and both were stored after the restart (3 of 3 runs).
- **Cause:** The stop ended the call while its commit went on.
- **Fix:** Such a call waits for the last commit, and replies by the epoch's record.
- **Cost:** On a stalled disk it waits until its caller gives up, as an announcement does.
- **Regression:** A model that tested the fix got `context.Canceled` instead of `ErrUnavailable` after a failed commit, in 59 of 338 embedded calls.
  `TestWriteWhoseCommitFailsIsUnavailable` shows the correction.
- **Test:** `TestWriteThatIsCommittedDuringTheStopSucceeds` fails without the fix.
