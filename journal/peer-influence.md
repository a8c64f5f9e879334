# What peers can influence

The audit of each timeout, threshold and choice that depends on a peer, first for address gossip and then for the beacon, as of commit beee9705.
The manual keeps the rule and the limits that an operator can meet.

## Gossip

No timeout or threshold is computed from a peer's latency, clock or claims. Timeouts are constants, plus a bounded multiple of the
node's own timer lag. The probabilities assume that a third of the asked peers are malicious.

| Quantity | Malicious peers can | Bound |
|---|---|---|
| Wait for an announced record or certificate | announce it first, and withhold it | one fetch timeout of 2 s, however many do; each stalls only its own link |
| Time to replace a link | stall or refuse handshakes, close links | 2 s until the next dial; backoff of 5 s |
| A joiner's wait for the table | withhold the blocks that it requests from them | none: each link's pass covers every block |
| Parent changes | forward nothing, claim to be busy, or make the parent look faulty | delivery does not depend on the parent; an idle node tries 12 busy ones |
| Delay of a quiet node | be its parent, and withhold records | 45 s, through the stamps of any idle honest peer that it dialed |
| An active process's standby | replay or forge proofs | it needs a fresh signature of another active process |
| Which of two active processes stays | drop its status | if all peers that reach it do, the higher record decides, and a process that votes signs one |
| Leaving standby | stay silent | one reply per round suffices, and each round draws its peers again |
| A takeover beside a running process | deny that it answers, or that it has a record | all asked peers must, and the direct probe must fail; all three rendezvous peers do for 1 record in 27. One peer can hide the record from a new directory. A process that votes stays active in both cases. |
| Winner of a poll | lie, or stay silent | wrong with probability 2^-20, also in a partition; a poll ends within 11 s |
| Time to notice a dead address | forward the probe to the true one | all three peers of a check must: 1 check in 27 |
| Withdrawal of a working address | deny that it answers | all eight peers of a search must, and the last address stays |
| Publication of a blocked address | forward the probe to the true one | only a true candidate, and it displaces no address that more peers reach |

## Beacon

Global collectors, thresholds and retry delays do not depend on a peer's latency or claims. These values do depend on peers:

| Value | Influence | Bound |
|---|---|---|
| The release mark | Sends a round | Only a valid one counts, which needs an honest member's release. |
| 404 or 503 after a start | Is the first gossip link, and withholds its rounds | The 404 comes before the round, and says only that it is not due here. |
| The confirmed time | Reports a clock | Never ahead of the own clock. [`f` peers](../docs/integrate/beacon.md#schedule) advance it only if no honest majority connects in 20 s, and hold it back for longer than that only as half of the connected clocks. |
| A round's delay at its collectors | Stays silent, or disconnects | Until the first [fallback](../docs/integrate/beacon.md#how-a-round-spreads) if all collectors are silent, and until the third, under 1 s, if the reserve collectors are too. The hash order changes with every round. |
| Regional collectors and the two further links | Delays its acknowledgements, or is near and silent | A signer sends at most 24 frames. A region then falls back to the global collectors and the tree. |
| The rate of backfill | Supplies a round first, and then no batch | The windows keep their rate. Each failure costs 0.5 s, and an invalid batch excludes its sender. |
| A round's timers | Pushes earlier rounds slowly | Restarts end a fixed time after the round became due. |
| The delay of a node without a release | Withholds pushes | One comparison interval per gossip link, on each hop. |
| A retry's backoff | Withholds replies, or reconnects | Capped, and for a client's round below the client's timeout. Backfill's backoff never delays a current round. A reconnection repeats requests only to that peer, and is charged. |
| Failed verifications | Sends an invalid signature, also a relayed one | The sender is logged, charged against its [budget](../docs/design/transport.md#one-budget-per-validator), and ignored for that epoch. |
| The budget of a heavy member | Sends 192 bytes per share | All but the first share are refunded, once per round and only within 64 rounds of the due one. A frame of another length excludes its sender. |
| Memory | Names rounds that are not current | A quota of rounds per peer, kind of message and priority. They expire within seconds. |
| Signing ahead of the burn | Marks a request as urgent | Only due rounds that the node lacks, once each, within the peer's budget. |
| Requests that this node sends for others | Asks for relays or for old rounds | One request per member and round for relays. Old rounds have a rate limit that keeps this node within its own budget at the other members. |
| Verifications for relays | Names members as unconnected | Fewer than `t` valid ones per round. |
| Verifications on every validator | Asks a link for an unreleased round's partial signatures | Only after 3 s without a round, and then at most one per malicious member and round. |
| Admission after leaving the registry | Withholds rounds | Only while `t` honest members have not produced them, and until the epoch is pruned. |
