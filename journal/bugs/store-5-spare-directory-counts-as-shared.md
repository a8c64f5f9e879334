# store-5: a spare's directory kept a wide mode

- **Found by:** a model that tested the operator's tools.
- **Symptom:** A directory of mode 0777 that held only the file `spare` kept that mode. Without the file it became 0750.
- **Cause:** The node took `spare` and `confirm-takeover` for another program's files, and so the directory for a shared one.
- **Fix:** The store lists both among the node's own files, at no cost.
- **Test:** `TestOpenRestrictsDirectoryOfASpare` fails without the fix.
