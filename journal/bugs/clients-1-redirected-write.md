# clients-1: the client confirmed writes that were never made

- **Found by:** a model that tested the clients.
- **Symptom:** Behind a 301 redirect, `CancelEpoch`, `PutValidators`, a conflicting `AnnounceEpoch` and `Reconcile` returned nil, and the
  node stored nothing.
- **Cause:** net/http repeats a request as a GET after 301, 302 and 303. The same paths answer a GET with 200, and the client took any 200
  for success.
- **Fix:** A request whose method a redirect has changed fails, also with a caller's own `HTTPClient`. Every write also checks that the
  reply confirms it. The second check alone would miss a conflict: the GET reply has the same `height` and a `ceremony_id`.
- **Cost:** None. Reads, and redirects with 307 or 308, still work.
- **Test:** `TestRedirectedWriteIsStoredOrFails`, `TestWriteFailsUnlessTheReplyConfirmsIt`.
