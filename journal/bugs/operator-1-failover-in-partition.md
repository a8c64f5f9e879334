# A failover during a partition gave two outcomes

**Found by** a model that tested the operator's tools. With `f+1` members cut off, the operator of one started a spare on the other side. The
spare's confirmation was number `q`, and the old machine's abort number `f+1`. Both certificates existed, with evidence against an honest operator.

**Cause.** Standby was the only exclusion, and it needs a path between the two processes. The simulator counted a member that failed over as
malicious, and the model had dropped the claim that Spin refuted.

**Rule.** At most one data directory of a validator has the voting right. It signs proposals, votes and an abort only in ceremonies that start
after it obtained the right, and a confirmation only while it has it. `docs/design/gossip.md` lists how the right moves, and `spec/failover.pml` shows
that each condition is necessary.

- A new directory must read the validator's record before its own replaces that everywhere. So it withholds its record for one round trip.
- The release travels as a probe's challenge, a MAC of the successor's nonce. Peers of every wire version deliver it.
- A wiped disk on the same loopback address inherits the right. A wiped spare must not, so a record's version shows whether its signer lacked it.

**Cost.** A spare completes no quorum in a running ceremony. If the old machine never answers, the spare votes only after the operator has
created `confirm-takeover`; the same holds after a fail-back, and for an empty disk on any other address. `takeover_unconfirmed` says so.
More than `f` such members prevent a key. A first record is sent one round trip and one commit later.

**Rejected.**

- Any automatic end without an answer of the old machine. `f+1` old machines that are off look the same as `f+1` that are cut off together, and
  those must abort. `RIGHT_AFTER_TIMEOUT` shows it. "After one successful epoch" and "while `q` others are connected" fail, by reasoning, with a
  longer partition and with two failovers.
- Confirming after `q` others adds nothing to a certificate, and can still conflict with an abort.
- Marking versions by divisibility made a holder skip a version now and then, which the promise check reported.

**What remains.** Copies of one directory, and a validator whose first peer knows no record of it, look like a restart and a first start.

**Tests.** `TestRandomFailoversGiveOneOutcome` draws failovers and partitions independently, and without the rule finds both the abort and
conflicting proposals. `TestAtMostOneDirectoryHasVotingRight`; `TestReplacementVotesOnlyWhenPredecessorIsKnownToBeOff`.
