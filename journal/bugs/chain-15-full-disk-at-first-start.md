# chain-15: a chain node never started after a full disk at its first start

- **Found by:** a model that tested the reference chain, with 4 of 40 amounts of free space.
- **Symptom:** "corrupted or incomplete CURRENT file", also after space was added. No data was lost.
- **Cause:** goleveldb does not create a database atomically.
- **Fix:** The node creates each one under another name, and renames it.
- **Test:** `TestDatabaseOpensAfterAFullDiskDuringItsCreation`.
