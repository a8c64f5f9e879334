# The verifier and the reference chain

**Problem.** The integration guide had never run under a consensus engine. It put a parser for people's files into
consensus, recommended penalties on evidence that no public function checked, and did not say which round a block may use.
Its shell commands were tested, but a shell has no replay, no halt and no second verifier.

## Which round a block uses

The chosen rule was wrong too, and [chain-paced epochs](chain-paced-reference-chain.md) replaced it.

| Rule | Result |
|---|---|
| The proposer includes the latest round | Not built: the proposer knows the value, and can choose among recent ones |
| First round after the block's own time | The fault test fails even without a halt: rounds were due before their block was committed |
| First round after the next block's time | Passes, because no validator in the test withholds a precommit. By argument, malicious voters can wait for the round and then drop the block |
| First round after the time of block `H+2` | **Chosen.** It costs one more block of delay |

A block never waits for its round. Rejecting proposals without it would stop the chain whenever the beacon stops.

The chain cancels an undecided epoch one period before `epoch_start`, not at it. Otherwise a block could be assigned a round
of the old epoch that is never produced, because the sidecars hand over first.

## The reconciler

It compares on every pass instead of replaying on events, so a restart, an empty disk and a lost call are one case. A pass
without changes is two small `GET` requests. The lists have no content hashes, so it also sends each item once, which turns
other content into a reported conflict. It does not force a registry: a chain node that replays from genesis would lower it.

## Evidence

"Proves malice" holds only for messages that are functions of the key file and their subject. I first included two
confirmations, since with at most `f` faults there is one result. But lost disks count as faults, so that verdict would depend
on other members.

## Failures

- The JavaScript certificate check used ZIP-215, which the docs offered as an alternative. It accepts an `R` with a torsion
  component, and Go does not, so a chain with both verifiers could fork. It now uses OpenSSL, and a vector has that case.
- Of eight bugs seeded into the verifier, one survived: without the subgroup check of each partial signature, the vector
  still failed, on the aggregate. The vector now has two torsion components that cancel.
- Stopping a CometBFT node inside a process panicked with `leveldb: closed`, because its peer goroutines outlive `Stop`. The
  example keeps those stores in memory.
- 56 variants of the network file and an announcement, as editors and people write them, gave no misread. Three kinds of
  error named only a character; they now name the trailing comma, the comment or the code fence.
