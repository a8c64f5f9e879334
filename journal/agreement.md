# Agreement: a round synchronizer in place of nil votes

## Problem

Plain Tendermint leaves a round through a nil prevote and a nil precommit. With the first 49 proposers dead, that is 49
rounds of two all-to-all broadcasts and two fsyncs each: 49 x 2 x 101 = 9,898 signatures to check and store per member,
and 98 sequential commits. On a disk that takes a second per commit, the commits alone would exceed the slack of the
1.20 target (80 s). These are counts, not measurements: the nil-vote variant was not built.

## Decision

Keep Tendermint's locks, which give safety, and move between rounds with one message that names a target round. A member
skips all suspected proposers at once, and only each member's highest request is stored. The request promises nothing,
so a member that timed out still votes for a late proposal. The safety argument does not mention how rounds advance;
`spec/` checks the result.

## Options rejected on paper

- **Lock = highest prevote quorum seen**, whether or not the member precommitted. It is safe and needs no lock state. But
  malicious members can withhold their prevotes, and complete an old quorum at one honest member just after each new
  proposal. That member refuses every round. The lock is therefore the own precommit; only catch-up adopts a quorum.
- **Certificates as message types.** A quorum is `q` ordinary votes in one frame instead, so storage, sync and restart
  have one kind of object. The cost: a blocked equivocator's vote may be needed to complete a quorum. It is admitted once
  `f+1` others have voted the same way.
- **Two messages per slot as the only flood limit.** 49 members can hand each honest member different false complaints
  in each of 101 slots. Honest inventories then never converge, and every sync fetches thousands of refused messages.
  Members are blocked after four violations, and their unneeded messages leave the inventory.
- **Timeouts that grow with each failure.** 49 silent proposers would inflate them. But a fixed 2 s fails every round
  when a commit takes longer than that, so the timeout adds a multiple of the measured latency.
- **Proofs inside reports.** 49 cheating dealers would cost every member 49 x 101 proof checks. Complaints are separate
  messages, and only the first valid one per dealing is checked.
- **Reports that accuse on others' complaints.** More cheaters would be disqualified, but the report would depend on
  timing, and a member with an empty disk could sign two different ones.
- **Signature checks outside the state machine.** They would run in parallel, but a replay would be verified before it
  is recognized. A member has one core, so the checks are inside, after the hash lookup.

## Timeouts that allow for the quorum's latency

On an overloaded machine, agreements of 150 went through 6 to 12 rounds without a decision
([fault-scenarios.md](fault-scenarios.md)). Since ba8318f the timeout includes the time in which `q` members answered the
last liveness check. `TestDelayAboveRoundTimeoutCostsFewRounds` gives the gain of that term alone, at the later factor of two
(ca31bef). It simulates 19 members (`f` = 6) without faults, and the time includes 47.5 s of burn. Three seeds had equal
rounds and times within 1 s.

| One-way delay | Highest round without the term | With it | Time to key without | With |
|---|---|---|---|---|
| 2.5 to 3.1 s | 8 | 2 | 98 s | 62 s |
| 4 to 5 s | 14 | 2 | 262 s | 73 s |
| 7 to 8.75 s | 21 | 2 | 622 s | 97 s |

The latency is first measured after a timeout, so the first rounds are still lost. The measurement is capped at 5 s; a delay
that a 12 s timeout does not cover still waits for the doubling.

## Review of version 2's agreement

A model that wrote none of the code read it at 3134459, and attacked it with unit fixtures and directed simulations. It found no
violation of G1, G5, G6 or secrecy, and five ways to delay the key. Four come from objections, which no longer end by themselves.

| Attack | Effect | Fix |
|---|---|---|
| Version 1: a member gets itself blocked, and gives its only dealing to one upgraded member | The second release never admits that dealing, so the holder objects to all its proposers (G3). The simulator cannot show this: its old nodes run the new rules. | Version 1 does not require the dealing of a member with violations. |
| Four members each get another complaint just before their first prevote. The `f` malicious ones prevote their values and answer no fetch. | At 150, four seeds decided in rounds 3, 3, 2 and 2 instead of 1, after 4.2 to 5.4 s. At 31 it had no effect. | After a hop, `f+1` voters are asked. |
| A malicious member is the first to sign that value's stored proposal, and gets itself blocked | Nobody admits the only copy that the voter serves. | One prevote of an unblocked member makes it necessary. |
| One new item per round goes to a member that has restarted | It had forgotten what it required, and objected again. | Its round 0 prevote restores that. |
| The malicious members ask for every round, and one honest member commits in 1, 2 or 5 s | Its vote completes each quorum too late. At 31: 13, 22 and 113 s; the second release took 5, 8 and 62 s in a similar run. | Rounds 5 to 12 grow. Version 1 was left at 4, 22 and 131 s, and its failed rounds grow with `f`. |

These attacks failed, by reading unless a run is named:

- A decided value that nobody serves: each voter's commit holds the value, its entries and their proofs.
- Disqualifying an honest dealer, or leaving fewer than `t` valid shares: every honest prevote needs the proofs and `q` reports.
- Several ranks for one ticket: its point is canonical and in the subgroup. A complaint cannot reveal one, because the dealer must know its ephemeral secret.
- An own signature that leaves before its commit: only requests and liveness checks bypass the queue.
- A shortened burn: a result counts only when its slices sum to the burn, and a restart keeps no partial one.
- Using up the retry budget with a value of entries that do not exist: two seeds at 150 decided in round 1.

Left alone: a member can subscribe to all authors at every relay, which costs each one transcript per malicious member, less than fetches can. Nodes
of the second release prevote before they are ready, so inclusion counts only upgraded holders. `locks_test.go` covers only version 1.

## Review at c913189

A model that wrote none of the code reviewed the DKG, the agreement and the signing path in under half an hour. This is not an audit. It found no way
to split or forge a key, or to learn a share. It found eight defects in liveness, resource limits, durability and
interoperability. Two are below; the others are in [peer-budget.md](peer-budget.md#review-at-c913189), [storage.md](storage.md#review-at-c913189) and
[dkg-mathematics.md](dkg-mathematics.md#review-at-c913189).

Each test failed before its fix (5482d79, 3c60ead, 669a676). No wire or dealing bytes changed.

| Defect | Fix | Test |
|---|---|---|
| A hash was fetched from one peer at a time, and the fetch timeout equals a round. A peer that advertised a proposal's items and withheld them made rounds with honest proposers fail. | Fetch from the proposer regardless | `TestWithheldItemsDoNotDefeatHonestProposers`, `TestProposedItemIsFetchedFromProposerWhileAnotherPeerWithholdsIt` |
| Tendermint assumes that the quorum behind a proposal reaches everyone in time. Here a member locked on another value depended on the periodic sync for it. | Sync with the proposer | `TestLockedMemberSyncsWithProposerOfAnotherValue` |

The first defect, as simulated time to the first decision with `f` malicious members and only honest proposers, seeds 0 to 2
(`go test ./internal/sim/ceremonysim -run WithheldItems -v`, with `-sim.large` for 150):

| Members | Before | After |
|---|---|---|
| 13 | 13.6 to 20.8 s, round 4 or 5 | 1.1 s, round 0 |
| 150 | 115 s, round 28; two seeds were undecided when the run was stopped after 400 s of real time | 1.1 s, round 0 |

The simulator already withheld fetch replies, but its attacker was rarely the first to advertise an item. This one
delays its inventory until the proposal appears.

Found sound by reading, and the source:

- **Agreement.** The lock and unlock rules equal the paper's. A member precommits without holding the value, which is
  safe because `f+1` honest prevoters hold it. It never votes in an earlier round, also after a restart.
- Tendermint: the algorithm and its description in `consensus.tex` of the `tendermint/spec` repository; not the proofs.
