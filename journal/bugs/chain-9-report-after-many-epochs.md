# chain-9: `report` failed after 32 epochs

- **Found by:** a model that tested the reference chain.
- **Symptom:** Exit code 1: no sidecar has the timeline of epoch 2.
- **Cause:** Timelines are only in memory, and the report required all.
- **Fix:** It omits those handovers, and prints their count.
- **Cost:** None.
- **Test:** `TestReportOmitsHandoversWithoutATimeline`.
