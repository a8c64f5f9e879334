# Beacon: aggregation, dissemination and missed rounds

**Problem.** A round must be served within one round trip plus 100 ms, on a core that the next ceremony's burn also needs.

## Aggregation

Measured on a shared AMD EPYC: a verification takes 1.3 ms, a G2 subgroup check 0.07 ms, and an aggregation of 52 points
without subgroup checks 6.8 ms. The totals are sums of those.

| Design | Per round |
|---|---|
| Verify all 149 partial signatures on arrival | 200 ms |
| Verify the first 52 | 74 ms |
| Verify only the aggregate, with subgroup checks on its inputs | 12 ms |
| Verify only the aggregate (**chosen**) | 8 ms |

After a failure the round switches to single verifications, and the offender is ignored for the epoch. Retrying
optimistically instead would let 49 members force 49 aggregations in one round. Bisection would shorten the failure
case, but that occurs in at most 49 of an epoch's 720 rounds, so I left it out.

## Dissemination

Every member sends to every member. A node of a 150-member devnet used 21 to 24 ms of CPU per round, of which 9 ms is
cryptography, so frames cost more than the mathematics. I did not build the alternatives, because the total is 0.08% of
a core at a 30 s period. Aggregators would save most frames but add a hop and a failover timer. Sending to a subset needs
a fanout of 101 to survive 49 faults, and saves only a third.

A round is served from memory and synced in the background. On a disk with 20 operations per second an fsync alone would
exceed the latency target, and a lost round can be recomputed with the same value.

## Missed rounds

Fetching only on a client's request fails once the epoch is over and its members have disconnected. Background backfill
alone makes a client wait behind the whole backlog. Both exist, and share one request frame whose reply is the round or,
failing that, a partial signature. That also covers rounds that every member missed.

## Mistakes

- My first chain hash included the scheme ID, from memory. drand v2.1.8's `Info.Hash` does not. `drand-client` only
  compares strings, so it would not have caught that; reading the source did.
- The first loop read every running epoch's signing key on each wake-up and each new connection. For the previous epoch
  that decodes an announcement from disk, 149 times while a mesh forms. Absent keys are now read only after an epoch
  change, and finished epochs not at all.
- On a schedule, a node that was down for a whole epoch never stored the announcement that ended its last one, so the
  next known epoch's start is too late an end. The end is also capped at `epoch_length`.
- 150 members on one saturated machine say little about the latency target: two runs beside a ceremony had maxima of 0.6 s
  and 1.9 s. They need 3.1 to 3.6 CPU-seconds at the same instant. Only separate machines can test it.

## 150 members on one machine

On 32 saturated cores, two runs each had maxima of 311 and 399 ms without a ceremony, and 606 and 1,926 ms during one. A
round costs the 150 members 3.1 to 3.6 CPU-seconds together, so that setup measured the machine. With a core per member
the target holds.

## Review at c913189

A model that wrote none of the code [read it briefly](agreement.md#review-at-c913189). It found this sound:

- **Beacon.** Every served signature passed a subgroup and a pairing check. No round is signed before its time, and
  user messages and rounds differ in length.

## Review at 2a7483d

A model that wrote none of the code [read it once](handover.md#review-at-2a7483d). Each test of a finding failed before its fix.

| Finding | Why the tests missed it | Test |
|---|---|---|
| Readers without a token could occupy all 32 fetches with rounds after an epoch's end, so the fetch of a missed round was refused. Such rounds now get half. | The test checked the bound, not who gets it. | `TestRequestsAfterTheEpochsEndLeaveRoomForFetches` |
| If a cancellation returned an epoch to retention while its rounds were being deleted, the beacon kept listing them as held, and never fetched them again. | The simulator's pruning is one step. | `TestRoundsDeletedFromRetainedEpochAreFetchedAgain` |
| Each aggregation counted, charged and logged the round's earlier invalid partial signatures again: 15 for 5. | Only the excluded peers were counted. | `TestInvalidPartialIsCountedOnce` |

Tests that their authors had changed:

| Test or rule | As strict? |
|---|---|
| Beacon simulator, G8 | No: the exemption for short-lived connections also excused a required connection that was closed. Restored; seeds 1 to 600 pass. |
| Beacon simulator, G9 after a cancellation | Weaker, and accepted: rounds due within about 10 s of it have only the final check's limit. The old rule demanded a round before it was scheduled for 10 s. |
| Beacon simulator, G10 and flood; the service's standby test | Yes. The standby test still allows 4 s, because the call before it waits for 10 s. |
