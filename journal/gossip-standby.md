# Standby and outbidding

Problem: a node that sees a higher record of its own must tell a lost disk (outbid) from a second instance (stand by).

- **Peers return a signature, not a nonce.** A nonce that a peer reports is unauthenticated, so one malicious peer
  could hold a moved validator in standby. A majority of three peers is malicious one time in four when a third of the
  validators are. The probed process now signs the requester's challenge and its own nonce, and one proof is enough.
- **The disk remembers which record it signed.** With only the table, a replaced machine finds its replacement's record
  at its second reboot, sees addresses that differ from its flags, and outbids a healthy node.
- **One exception to versions from the clock.** An old machine that had used `PUT /v1/node/addresses` must sign at its
  reboot to return to its flags. With the clock as version, it would send its replacement into standby. If the flags
  equal the stored ones, it now signs version + 1. After a rollback that record can be too low; a probe round and an
  outbid correct it.
- **Three instances livelocked.** A node keeps two inbound links per validator and used to evict the oldest. In random
  seeds 651 and 1970 of the first 4,000, no instance outbid a dead one for 15 minutes. In 651, four instances in a
  five-validator network evicted each other before any 10 s probe returned. The newest link is evicted now.
  `TestManyInstancesElectOne` fails without this change.

## Failover orders that the first design lost

The rule about stored flags above is gone, and "outbid" is now "supersede".

| Order | Cause | Why tests missed it |
|---|---|---|
| The old disk boots on a new IP and takes over | other flags meant a version from the clock | the documents called it a limit |
| A process in standby restarts and signs | standby began only after a probe | the simulator checked only the final state |
| Two processes under one name are both active | the old one adopted the spare's record, and nobody probed again | every simulated host had its own address |

- **Never adopt.** A new record is the only message that reaches the other process, so a node signs one even for the same
  addresses. That costs one record after a restore from backup.
- **The proof tells the signer's state.** Otherwise two processes in standby can each hold the other there. A new field
  would be dropped by relaying peers of version 1, so the state selects the signature's domain.
- **A direct probe does not show that a process is reachable,** because `/etc/hosts` often maps the name to the machine.
- **First guess for copied disks: probe every 30 s while there is no inbound link.** A few healthy nodes of 200 have none,
  and `TestSeedsAdmitEveryoneWithinLinkBound` saw their dials. One successful check now suffices.
- **First guess for undialable pairs: relay only without inbound links.** A machine whose firewall has just closed keeps
  them, and the pair signed 31 records in an hour. Only the count of superseded records decides now.

Versions are no longer times, so `test/discovery` takes publication times from the recorded calls.

## The copy displaced the original

`TestCopiedDiskIsFoundDespiteSlowLookups` failed in 3 of 139 runs under the race detector: the original stood by, and the copy, which nobody could dial,
stayed active. My first guess was that both had yielded and the copy left standby first. Delaying that did not help (54 of 769 failed). The original
could also lose the relay's tie-break before the copy had probed. It now defers that tie-break while its own probe reaches itself.

## A spare beside a node without inbound ports

Two processes that nobody can dial met at the relay peer only after two records each, and the lower random nonce yielded. With
commit 1fc052b on real processes, one run had both active for 41 s, and in the other the spare had not replaced the old process after 2 minutes.

Now every round may be relayed, and a process links to the relay peers from its start until it is known to be reachable. That
replaced the count of superseded records. It costs three dials per start, and a second round before a record of a dead machine is
superseded. With one relay peer, a faulty third would defeat one failover in three, so there are three.

- **Without records, nothing says which process is the spare.** `auto` no longer publishes unproven addresses. The nonce now begins
  with the start time, so the existing tie-break prefers the later process, without a new field.
- **First guess: a process that has signed a record delays the tie-break,** so that a spare does not yield to an old machine that
  boots later and is about to yield. It also delayed an old machine by 66 s beside a spare without a record. A contested process now
  answers relayed challenges as if in standby.
- One lying prober could end the routine checks for good, by forwarding the probe. All repliers must now reach the process.

## Review of rounds without a record

A model that wrote none of this code found a crash. A deciding round may begin before the validator has any record, and any peer can cause
one. If the process then published its first address and saw a higher record within that round, `isReplaced` read the round's nil record.

## Review before the second release

A model that wrote none of this code read the production files of gossip, standby, the address vote, the mesh, the
transport, the budgets, the key file, the wire decoder, the HTTP server, health, the verifier, the DKG and the curve
packages. It read `api` and `chain` in part (not the parsers of announcements, registries and network files), and not the
page or the list of metrics. Compatibility with the release was judged by reading; no release binary ran. The reviews of
tests are the same model's. Reading found no leaked secret, panic or deadlock.
Its other findings are in the entries of their decisions, under this heading.

Each test fails without its fix. They run on the in-memory network or in the simulator, not on real processes.

| Fault | Fix | Test |
|---|---|---|
| A probe had 8 s including DNS, and any failure meant "nobody there". With lookups of 10 s, a replaced machine took over from its live replacement. | A failed lookup, or a handshake without a proof, is inconclusive. The direct probe resolves first, and its round waits for it. After an inconclusive round, both processes link to the relay peer. | `TestNameServerFailureEndsNoStandby`; the handshake case has none |
| With such lookups, two copies of one disk both stayed active. | An inconclusive routine check starts a deciding round. | `TestCopiedDiskIsFoundDespiteSlowLookups` |
| A spare with `--advertise auto` that learned no address, as among peers of version 1, stayed active beside the old machine. | After a minute it probes the old record. | `TestSpareThatLearnsNoAddressStandsBy` |
| Standby on a copied disk ended at a restart, because no record was contested. | The process that yields deletes its marker of the own record. | `TestStandbyOnCopiedDiskSurvivesRestart` |
| The backlog filter dropped a probe's challenge, so the peer reported a live node as absent. | A probe's connection gets its one reply. | `TestBackloggedPeerGetsNoReplyButTheProofOfItsProbe` |

Options for the first fault. If a failed lookup never counted, a name server that stopped with the active machine would prevent the
failover, so it counts after 2 minutes. Longer lookups at the peers would delay `address_unreachable` beyond its 60 s.

Left alone then; "version 1" is the first release's wire version:

- If a name stays unresolvable for 2 minutes and the relay peer is down, malicious or of version 1, standby still ends.
  Peers of version 1 report every failed probe as "nobody there".
- If the lookups of all three asked peers take over 8 s, `address_unreachable` is raised for a name that works.
- A backlog on a mesh connection also drops that peer's gossip pings, which costs a redial.

A later audit fixed the first: the 2 minutes count only while a relay peer replies (`TestFailedLookupsEndStandbyOnlyWhileARelayPeerReplies`).
Without DNS and without all three relay peers, a running process and a stopped one look the same. One validator that is down costs
less than two processes that sign, and the operator can still force the takeover. Trying further relay peers was rejected by reasoning: two
processes that reach different peers would stop at different ones.
