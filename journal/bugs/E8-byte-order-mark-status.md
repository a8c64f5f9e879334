# E8: a byte order mark turned 422 into 400

- **Found by:** a model that tested the clients.
- **Symptom:** A body with a byte order mark and an invalid value was "not JSON".
- **Cause:** The parser skipped the mark, but the classification of its error did not.
- **Fix:** Both skip it.
- **Cost:** None.
- **Test:** `TestByteOrderMarkDoesNotChangeTheErrorKind`.
