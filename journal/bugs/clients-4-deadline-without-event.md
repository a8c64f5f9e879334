# clients-4: deadline without event

- **Found by:** a model that tested the clients.
- **Symptom:** A cancelled epoch became `timed_out` without an event.
- **Cause:** An epoch without a runner had no timer.
- **Fix:** The planner publishes the change, and keeps an undecided epoch in memory until its deadline.
- **Tests:** `TestDeadlineOfEpochWithoutRunnerCausesEvent`.
