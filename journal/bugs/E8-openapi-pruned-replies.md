# E8: the OpenAPI file omitted 410 replies

- **Found by:** a model that tested the clients.
- **Symptom:** The `public/latest` and `health` routes reply 410 for a pruned epoch, which the file did not list.
- **Cause:** An omission.
- **Fix:** The file lists them.
- **Cost:** None.
- **Test:** None; the routes are unchanged.
