# connectors-8: an isolated node listed `beacon_stalled` beside its cause

- **Found by:** a model that tested the clients.
- **Symptom:** A validator that had left listed it beside `not_registered`, and a cut-off one beside `no_gossip_peers`.
- **Cause:** The rule's causes lacked both.
- **Fix:** They hide it.
- **Cost:** None.
- **Test:** `TestIsolationHidesAStalledBeacon`.
