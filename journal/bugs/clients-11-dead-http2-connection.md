# clients-11: one dead HTTP/2 connection stopped the reconciler

- **Found by:** a model that tested the clients.
- **Symptom:** Behind an HTTP/2 proxy, no call arrived for 939 s after the connection's packets were dropped.
- **Cause:** A request's timeout resets only its stream, and `http.DefaultTransport` sends no pings.
- **Fix:** The package has its own transport, which pings after 3 s of silence and closes the connection 5 s later.
- **Cost:** Settings of `http.DefaultClient` and `http.DefaultTransport` no longer apply; `HTTPClient` takes them.
- **Test:** `TestDeadHTTP2ConnectionIsReplaced`.
