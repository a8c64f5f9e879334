# chain-13: a peer that was one block behind refused a registration or leave

- **Found by:** a model that read the fix of [chain-3](chain-3-rejected-leave-replay.md). It was not seen on real processes.
- **Symptom:** The peer's mempool dropped the request. A joining node proposes no block, so its request could expire.
- **Cause:** A request named the highest last block that its own node accepted.
- **Fix:** A node accepts a last block up to 200 blocks ahead. The commands still sign for 100.
- **Test:** `TestPeerThatIsBehindAdmitsARequest`.
