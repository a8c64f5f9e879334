# chain-1: no value with a sidecar under a DNS name

- **Found by:** a model that tested the reference chain.
- **Symptom:** No block got a value, and nothing was logged.
- **Cause:** The fetches sent no token, which a read under a host name needs.
- **Fix:** Every call reads the token. The reconciler has the same credentials, and logs their refusal.
- **Cost:** One small file read per fetch.
- **Test:** `TestProposerNeverWaitsForRound` and `TestProposerVotesForTimeoutOnlyIfItsSidecarHasTimedOut`, whose mock node requires the
  token.
