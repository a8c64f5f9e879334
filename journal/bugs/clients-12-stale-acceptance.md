# clients-12: `Reconcile` returned nil for other content

- **Found by:** a model that tested the clients.
- **Symptom:** After a restore of a disk with another announcement and registry under the same number and height, `Reconcile` returned nil.
- **Cause:** After one success the reconciler compared only numbers and heights.
- **Fix:** It remembers nothing, and compares `ceremony_id` of the epoch list and `registry_hash` of the status. Forgetting after a failed
  pass would miss a failover between two passes.
- **Cost:** Each status and pass hashes the registry. A node of an earlier release lacks both fields, so it gets the registry and the
  announcements on every pass.
- **Test:** `TestOtherContentIsAConflictAfterASuccessfulPass`.
