# Audit of the network, operator and chain code

A model that wrote none of this code read the production files of gossip, standby, the address vote, the mesh, the
transport, the budgets, the key file, the wire decoder, the HTTP server, health, the verifier, the DKG and the curve
packages. It read `api` and `chain` in part (not the parsers of announcements, registries and network files), and not the
page or the list of metrics. Compatibility with the release was judged by reading; no release binary ran. The reviews of
tests below are the same model's.

## Findings, fixed

Each test fails without its fix. They run on the in-memory network or in the simulator, not on real processes.

| # | Fault | Fix | Test |
|---|---|---|---|
| 1 | A probe had 8 s including DNS, and any failure meant "nobody there". With lookups of 10 s, a replaced machine took over from its live replacement. | A failed lookup, or a handshake without a proof, is inconclusive. The direct probe resolves first, and its round waits for it. After an inconclusive round, both processes link to the relay peer. | `TestNameServerFailureEndsNoStandby`; the handshake case has none |
| 2 | With such lookups, two copies of one disk both stayed active. | An inconclusive routine check starts a deciding round. | `TestCopiedDiskIsFoundDespiteSlowLookups` |
| 3 | A spare with `--advertise auto` that learned no address, as among peers of version 1, stayed active beside the old machine. | After a minute it probes the old record. | `TestSpareThatLearnsNoAddressStandsBy` |
| 4 | Standby on a copied disk ended at a restart, because no record was contested. | The process that yields deletes its marker of the own record. | `TestStandbyOnCopiedDiskSurvivesRestart` |
| 5 | The backlog filter dropped a probe's challenge, so the peer reported a live node as absent. | A probe's connection gets its one reply. | `TestBackloggedPeerGetsNoReplyButTheProofOfItsProbe` |
| 6 | A connection through NAT64 was described by its IPv4 target, so `auto` would accept the translator's address. | It is described by the address that was dialed. | `TestIPv6OnlyHostDialsThroughNAT64` |
| 7 | A dual-stack node whose links all used IPv4 kept a stale IPv6 address, and repeated its poll. | It opens an auxiliary link in that family. | `TestDualStackNodeFollowsEachFamily`: 2 of 9 runs failed before, 0 of 150 after |

The quota of connections that wait for a first frame was right, and now has `TestSilentConnectionsHaveAQuota`.

Options for 1. If a failed lookup never counted, a name server that stopped with the active machine would prevent the
failover, so it counts after 2 minutes. Longer lookups at the peers would delay `address_unreachable` beyond its 60 s.

Wrong guess for 7. The first fix dialed when the probe started. That link replaced the one auxiliary link, which carried the
probe, and 7 of 60 runs failed. A random link would avoid that, but would let the few validators of one family displace all
others. The dial now follows a failed probe.

## Findings, left alone

- If a name stays unresolvable for 2 minutes and the relay peer is down, malicious or of version 1, standby still ends.
  Peers of version 1 report every failed probe as "nobody there".
- If the lookups of all three asked peers take over 8 s, `address_unreachable` is raised for a name that works.
- A poll that cannot be won, for example among peers of version 1, repeats each minute with up to 256 dials.
- A dual-stack node adds its second family only once a link uses it, and never withdraws a family.
- A backlog on a mesh connection also drops that peer's gossip pings, which costs a redial.
- 64 malicious validators can fill the 256 waiting slots. Further probes then need an inbound slot, or are inconclusive.
- Inbound gossip links count in the median of the peers' clocks, so many malicious dialers can move it.

Reading found no leaked secret, panic or deadlock.

## Tests that their authors changed or deleted

| Test | Judgement |
|---|---|
| The discovery flood test, deleted | **Weaker; restored.** Its successor had no CPU or disk limit, twice the memory limit and no record delivery, and CI skipped it. `TestLastingFloodStaysWithinResourceLimits` has the old limits, though most patterns flood one protocol, not both. In one run of all 21: at most 4.4 of 8 CPU-seconds, 34 of 100 MiB, and 1 of 8 MiB of disk. |
| `TestViewsSayWhatTheNodeWaitsFor` | **Weaker; restored.** No test checked the `ATTENTION` label any more. |
| `checkArbitraryEvents` | **Weaker; restored.** Held connections had 10 minutes to close (now 30 s), and the timer bound equalled G8's 180 s (now 150 s). |
| `TestFallbackDialIsPostponedWhilePreferredDialsComplete` | **Weaker; restored.** The tolerance had grown from 10 ms to 3 s. |
| `TestReconnectLoopSpendsOnlyItsOwnBudget` | **Weaker; restored** as a check that the budget refills. `TestFloodIsReadAtTheRateOfTheBudget` is for the rate. |
| Convergence checker | The three deleted cases need versions that are times. A record without a recorded call or restart now counts from its first sample, which is **weaker and stays so**. The check of the fault window has a test again. |
| `TestFloodStaysWithinPeerBudgetAcrossConnections` | Its limit tripled with the product's budget. A budget per connection would still exceed it. |
| `TestSustainedEvictionPreservesG7` | Accepted: the attacker pauses only after a refusal, and for less time than its eviction tokens need to refill. One run each: 5.3 s with the pause, 3.5 s without. |
| `TestHealthyNetworkRaisesNothing` | The ceremony timeout went from 6 to 18 s after a failure. Accepted: a round's base timeout is 2 s, two members are offline, and no guarantee promises 6 s. The log shows overload, but **the cause of the miss is unconfirmed**. Parallel announcements change no assertion. |
| Large-packet loss | As strict: only the API port is exempt. |
| Alert cases, `deploy/*_test.go` | Replaced by alerts that must fire in a real Prometheus. These are matched by `code`, so no test pins the names of the condition alerts. |
| Status page | Not reviewed. |
| Mesh simulator's pause | The harness was wrong; the change only lengthens pauses. |
| `TestAddressFloodStartsOneDialPerInterval`, `TestQueuedFramesShareWrites`, `TestCloseAfterFlushDeliversFramesDespiteUnreadInput`, `TestTwoInstancesCauseNoDialStorm`, `TestRefusalOfDebtorIsDelayed`, the router's test | As strict, for the new constants. |
| `haltBeforeAnnouncement` | As strict: it repeats only if the fault was not injected, never after a wrong result. |
