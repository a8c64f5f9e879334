# system-8: a stored write was reported as refused

- **Found by:** a model that tested system faults.
- **Symptom:** A client that half-closed its connection got 503 for a cancellation that was stored.
- **Cause:** net/http cancels the request's context at EOF, and the call returned that error after its commit.
- **Fix:** The router runs every write without that cancellation. The node still ends its calls when it stops.
- **Cost:** A write that waits for a stalled disk outlives its client.
- **Test:** `TestWriteCompletesAfterTheClientHalfCloses`.
