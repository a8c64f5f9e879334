# Journal

One entry per design decision: the problem, the options with their numbers, what failed, and the choice. An entry describes the code of its time,
and a later one may replace it. The [manual](../README.md#documentation) describes today's product. The first group lists its newest entries first.

## Where the time goes

- [Where the time goes at the freeze of version 3](time-at-the-freeze.md)
- [Where the time goes when the quorum needs the slowest machine](time-with-slow-machines.md)
- [Where the time goes after the redesign of dissemination, repair and coordination](time-after-the-redesign.md)
- [Where the time goes after the deletions](time-after-the-deletions.md)
- [Where the time goes at full size: commit 32be1b4](time-at-full-size.md)
- [Past the targets: what fails next](past-the-targets.md)
- [Against the baseline](against-baseline.md)
- [Full-size runs](full-size-runs.md)
- [Time to key on separate machines](time-to-key.md)
- [Baseline](baseline.md)
- [One command for where the time goes](measured-runs.md)
- [Overload on real processes](overload-runs.md)
- [Earlier figures](earlier-figures.md)

## Ceremony and agreement

- [Agreement: a round synchronizer in place of nil votes](agreement.md)
- [An agreement whose delay does not grow with f](lottery.md)
- [Silent voters and G12](silent-voters.md)
- [When to stop waiting for dealings and reports](readiness.md)
- [Why round 0 failed at size, and what members wait for](waiting-for-members.md)
- [Version 3 does not wait for reports](reports-without-wait.md)
- [Bounding the burns that malicious members can waste](wasted-burns.md)
- [The slowest ceremonies under random faults](tail.md)
- [The ceremony with weights](weighted-ceremony.md)
- [Threshold dealers](threshold-dealers.md)
- [When a member may abort](abort-rule.md)
- [Failure by majority, and votes by tenure](failure-by-majority.md)

## Moving dealings

- [How dealings move](dissemination.md)
- [Parts: a key from a third of the bytes](parts.md)
- [A slow member's download, and the dissemination's constants](slow-member.md)
- [Thin links, overload and memory: what stands in the way](thin-links.md)
- [What competed with the parts on a thin link](thin-links.md)
- [Repair in proportion to what a member lacks](repair-by-bitmaps.md)
- [A sync that no flood can stop](paged-sync.md)
- [The dealings in memory](dealings-in-memory.md)

## Cryptography

- [DKG mathematics: what each shortcut gains](dkg-mathematics.md)
- [The mathematics of protocol version 3](weighted-dkg.md)
- [The formats of protocol version 3](version-3-formats.md)
- [Less mathematics per member](member-mathematics.md)
- [Ed25519 with a table per member](signature-tables.md)
- [Secret arithmetic without circl](secret-arithmetic.md)
- [Constant-time secret scalars](constant-time-secrets.md)
- [Timing leaks on long-term secrets](scalar-blinding.md)
- [Review of the new cryptography](cryptography-review.md)

## A member's CPU time

- [Pacing](pacing.md)
- [Idle workers during the last burns, and repeated burns](last-burns.md)
- [A member's cost at 1,000 members](member-cost.md)
- [Where a real member's CPU time goes](member-cpu-time.md)
- [The cost of a frame and of a connection](frame-cost.md)
- [From a start or an announcement to a working member](restart-cost.md)
- [What a restart costs, and each remedy](restart-work.md)

## Beacon

- [Beacon: aggregation, dissemination and missed rounds](beacon.md)
- [Beacon: collectors, tree push and timed requests](beacon-dissemination.md)
- [A round in one wide-area hop](regional-collectors.md)
- [Beacon: releases, relays and one order of work](beacon-chain-paced.md)
- [The beacon by weight](weighted-beacon.md)
- [Backfill copies ranges from one link](beacon-backfill.md)
- [Rounds before dealings on one core](rounds-first.md)
- [What a round costs a member, and why rounds are late in a ceremony](round-cost.md)

## Epochs and clocks

- [Handover](handover.md)
- [Chain-paced handover](chain-paced-handover.md)
- [The epochs as a state machine](epoch-machine.md)
- [The chain says where an epoch ends](beacon-own-plan.md)
- [Deleting the period witnesses and the ends according to peers](period-witnesses.md)
- [Retention, former members and the end of an epoch](retention.md)
- [A wrong clock is a fault](ceremony-clocks.md)
- [Whose clock decides](clock-verdicts.md)
- [Estimating the peers' clocks](peer-clocks.md)

## Gossip and failover

- [Gossip dissemination and anti-entropy](gossip-dissemination.md)
- [Gossip links: how many, and who may take a slot](gossip-links.md)
- [What one validator could take from gossip](gossip-quotas.md)
- [Gossip on a member that verifies dealings](gossip-during-burn.md)
- [Gossip with 20,000 validators](gossip-at-20000.md)
- [Measuring address gossip against memberlist and gossipsub](gossip-benchmark.md)
- [Discovery on 300 machines: a false G7 violation](discovery-across-regions.md)
- [Automatic addresses](automatic-addresses.md)
- [Failover without an operator](failover-without-operator.md)
- [Standby and outbidding](gossip-standby.md)

## Transport

- [Who dials, and when](mesh-dialing.md)
- [Handshakes and their limits](handshakes.md)
- [Heartbeats and broken connections](heartbeats.md)
- [Slow connections stay open](slow-connections.md)
- [One budget per validator](peer-budget.md)
- [What peers can influence](peer-influence.md)
- [A validator behind a sentry](hidden-validator.md)

## Storage

- [Storage](storage.md)
- [Rounds in one file per epoch](round-files.md)
- [Transcripts in one append-only file per ceremony](transcript-files.md)
- [Start-up with many past epochs](epoch-index.md)
- [A backup of a running node](backup.md)
- [Testing fsync with real power cuts](power-loss.md)

## Chains and clients

- [A chain's rules as a library](chain-library.md)
- [Seats from stake](seats.md)
- [Replacing a lost committee](lost-committee.md)
- [The Cosmos SDK module](cosmos-module.md)
- [The verifier and the reference chain](reference-chain.md)
- [The reference chain on chain-paced epochs](chain-paced-reference-chain.md)
- [Changing the registry by delta](registry-changes.md)
- [Handovers and messages](attestations.md)
- [Light clients](light-clients.md)
- [The follower](follower.md)
- [Importing the reference chain](example-import.md)
- [One module with low requirements](module-requirements.md)

## Operation

- [One node behind three interfaces](operator-interfaces.md)
- [One list of health conditions](health-conditions.md)
- [Members' problems, and readiness](member-problems.md)
- [Health for each address, and for a host that is too small or shared](host-and-address-health.md)
- [Room in the API for the chain](api-limits.md)

## Tests and code

- [Simulation: check rules and possible decisions, not only keys](simulation.md)
- [Links and CPU time in the ceremony's simulator](simulated-resources.md)
- [An adversarial search for the ceremony](adversarial-search.md)
- [Fault scenarios on real processes](fault-scenarios.md)
- [Black-box check of the documented promises](promise-check.md)
- [Promise check: handovers, messages, followers and backups](promise-check-attestations.md)
- [Promise check: the final code](promise-check-final.md)
- [The reproductions of earlier bugs, after the redesign](reproductions.md)
- [A rolling upgrade at 150 members](upgrade-at-150.md)
- [The 23 faults of 32be1b4, and their tests](faults-of-the-release.md)
- [Why 130,000 seeds missed the faults](test-gap.md)
- [Seeded bugs in gossip](gossip-seeded-bugs.md)
- [Soak test: missed deadlines and disk growth](soak.md)
- [The time of the tests and of CI](test-time.md)
- [Which similar code the first release kept](duplicated-code.md)
- [One meaning per term](terms.md)

## Directories

- [bugs](bugs): one report per bug, open or fixed
- [replaced-tests](replaced-tests/README.md): each test that was changed or removed, with the reason and its review
- [reports](reports): the generated reports of runs on separate machines
