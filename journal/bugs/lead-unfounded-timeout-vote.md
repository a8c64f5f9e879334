# The reference chain cast timeout votes without a reason

- **Found by:** a model that read the reference chain.
- **Symptom:** In a test, a proposer voted for a timeout after its sidecar had left `timed_out`, and for a sidecar with another announcement of that number.
- **Cause:** A fetched vote was never withdrawn, and the reply's `ceremony_id` was not compared.
- **Fix:** Each poll replaces the previous result, and a timeout counts only for the chain's ceremony ID.
- **Cost:** A proposer whose sidecar has stopped casts no vote.
- **Test:** `TestProposerVotesForTimeoutOnlyIfItsSidecarHasTimedOut`.
