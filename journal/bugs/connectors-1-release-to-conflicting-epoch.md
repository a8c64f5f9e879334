# connectors-1: the reconciler started a mistaken epoch

- **Found by:** a model that tested the clients.
- **Symptom:** Nodes with a mistaken announcement of the chain's epoch got its releases, and served other randomness for the same epoch and
  round.
- **Cause:** A release named only the number.
- **Fix:** The reconciler adds `?ceremony_id=`, and the node refuses a mismatch. It is a query parameter because earlier releases refuse
  unknown fields of a body. Skipping known conflicts would miss a release between two comparisons.
- **Cost:** The first pass reads the status before its releases, and `api.EmbeddedNode` needs `ReleaseCeremonyRound`.
- **Test:** `TestConflictingEpochGetsNoRelease`.
