# clients-13: pruned predecessor ignores release

- **Found by:** a model that tested the clients.
- **Symptom:** A release of a resumed epoch returned 200, but its round was 410.
- **Cause:** That of [beacon-4](beacon-4-pruned-predecessor-never-resumes.md).
- **Fix:** The same.
- **Tests:** `TestPrunedEpochResumesOnlyWithRounds`.
