# interfaces-7: readers of a shared reply timed out together

- **Found by:** a model that tested the fix of K27, which caused it.
- **Symptom:** 20 clients on one link of 3.3 Mbit/s requested a registry of 950 kB. 17 got a truncated body, also at their retry.
- **Cause:** All readers of one reply are served at once, but each had the 30 s of a single reader.
- **Fix:** The write timeout restarts with each chunk, for 30 s per other reader. Requests with the token share no reply.
- **Cost:** Readers without the token still compete for their link. In one rerun none was truncated and 18 completed; two reached their own timeout.
- **Test:** `TestOnlySharedReplyWithProgressOutlastsTheWriteTimeout` fails without the fix.
