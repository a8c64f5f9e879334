# clients-5: readers without the token made every scrape fail

- **Found by:** a model that tested the clients.
- **Symptom:** With 600 readers of status and metrics, each scrape was reset.
- **Cause:** A scrape queued behind one health evaluation per reader, until it was the oldest busy connection.
- **Fix:** Requests for status, health and metrics that arrive during one build share the next. A cache or a plain singleflight was
  rejected: either can return a reply from before a write that the client has made.
- **Cost:** `/metrics` always has the text format.
- **Test:** `TestConcurrentReadersDoNotDelayAScrape`.
