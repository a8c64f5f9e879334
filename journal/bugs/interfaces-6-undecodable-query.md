# interfaces-6: an undecodable query parameter was ignored

- **Found by:** a model that tested the fixes of the clients and the reference chain.
- **Symptom:** `?ceremony_id=%zz` released without the check, and `?limit=%zz` was 200.
- **Cause:** `url.URL.Query` drops such parameters.
- **Fix:** The router replies 400.
- **Cost:** None.
- **Test:** `TestUndecodableQueryIsMalformed`.
