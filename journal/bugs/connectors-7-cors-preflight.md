# connectors-7: drand-client failed in Firefox

- **Found by:** a model that tested the clients.
- **Symptom:** Its `User-Agent` header caused a CORS preflight, which got 401.
- **Cause:** Every method but GET and HEAD needed the token.
- **Fix:** The beacon's routes answer `OPTIONS`, after the check of `Host`.
- **Cost:** None.
- **Test:** `TestOnlyTheBeaconAnswersACORSPreflight`.
