# E8: the generated token followed an existing temporary file

- **Found by:** a model that tested the operator's tools.
- **Symptom:** An existing `api-token.tmp` kept its mode, or was followed as a link. The rename was not synced.
- **Cause:** The file was opened with `O_TRUNC`.
- **Fix:** It is removed and created exclusively, and the directory is synced after the rename.
- **Cost:** Two directory syncs in the first start.
- **Test:** `TestGeneratedTokenIsNotWrittenThroughAnExistingTemporaryFile`. No test shows the sync.
