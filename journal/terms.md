# One meaning per term

"Round", "relay" and "release" each had three or four meanings, often two in one file: the beacon's code relayed partial signatures of
released rounds, and the ceremony's relayed round changes and released bodies. The public meanings stay. Earlier journal entries keep the old words.

| Old word | Meaning | Term now |
|---|---|---|
| Round | One value of the beacon | **Round** |
| | One attempt of an agreement | **View**, view change, as in PBFT |
| | Standby's challenge and its answers | **Probe cycle** |
| Relay | A member that bridges a ceremony's missing link | **Relay** |
| | A node that obtains and verifies partial signatures for another | **Proxy** |
| | A peer at which a validator's processes meet; the challenge that it passes on | **Rendezvous peer**; **forwarded** challenge |
| | Gossip's spreading of address records | **Propagation** |
| Release | The chain's permission to sign; a version of the software | **Release** |
| | Dropping a dealing's body from memory | **Evict** |
| | Returning a slot, a permit or a part of a window | **Free** |
| | Deferred records; a sync's claims; a connection's writer; the node's parts | Flush; drop; yield; close |

The design review proposed "attempt" and "forward". The beacon already has attempts of a request and forwards rounds, so both would have been ambiguous again.

Signed messages, the API and the public Go packages still call a view `round`: `round_change`, `dealing_round`, `complaint_round` and a ceremony's `reason`.
Some names in `proto/` changed, and no field number.

**Method.** A script on `go/types` renamed each identifier by the file of its declaration, and comments and strings by their own file. Afterwards every
identifier resolved to the same declaration as before, so no new name shadows another. The comments needed reading: "an earlier release" had become
"an earlier evict". [The renamed tests](replaced-tests/renaming.md) are listed.
