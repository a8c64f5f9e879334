# E8: the OpenAPI file omitted two 410 replies

- **Found by:** a model that tested the clients.
- **Symptom:** Both `public/latest` routes reply 410 for a pruned epoch, which the file did not list.
- **Cause:** An omission.
- **Fix:** The file lists them.
- **Cost:** None.
- **Test:** None; the routes are unchanged.
