# operator-14: another local user could choose the API token

- **Found by:** a model that tested the operator's tools.
- **Symptom:** In a sticky data directory, the node took the token from a named pipe of another user.
- **Cause:** Only regular files' modes were checked, and no owner.
- **Fix:** The generated token must belong to the node's user, root or the directory's owner. The mode of a named pipe is checked too.
- **Cost:** None.
- **Test:** `TestTokenThatAnotherUserSuppliesIsRefused`.
