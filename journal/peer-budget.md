# One budget per validator

## Cause

There were four limiters: for connections, gossip, ceremonies and the beacon. Each charged only what its handler saw, after
decoding. Heartbeats, replies, failed decodes and mesh reconnects reached no handler and were free. Each limit was also per
peer only. Gossip alone allowed a peer 1,000 signature checks per second, and a send queue held 32 MiB, so 49 peers could take
several cores and 1.5 GiB.

The flood test missed this because it had one flooding peer, which read its replies and sent no heartbeats.

## Size of the budget

These options were compared by calculation. 49 peers at a quarter of a core leave each 5 ms per second, while one honest peer
may have to serve a whole transcript or address table, which costs seconds.

| Option | Why it lost |
|---|---|
| One bucket per peer, burst 2 s | 49 bursts are 98 s of a whole core. |
| One bucket per peer, burst 100 ms | 64 MB of dealings from one peer take 80 s on an idle node. |
| A shared reserve that goes to whoever asks first | The fastest flooding peer takes all of it, and an honest peer over its budget none. |
| **100 ms per peer, and a shared 4 s whose refill goes equally to all peers over their budgets** | The bursts of 49 peers are 9 s. |

Verifying the first valid copy of a message is not charged, since each author's messages are bounded. Otherwise an honest peer
that relays a malicious member's messages would exhaust its own budget.

## Other costs of the same kind

Found by reading the receive path for work that precedes or bypasses a frame:

- A peer could send most of a 4 MiB frame and stop, which is 196 MiB for 49 peers. Frames above 512 KiB now need one of four
  slots. Closing the largest or oldest incomplete frame was rejected, because peers can keep theirs just smaller or younger than
  an honest one. Malicious peers can still delay a large frame for minutes, so the protocols keep theirs below that size.
- A peer could split a frame into one TLS record or TCP segment per byte, insert key updates, or stream into a connection that
  is draining before its close. The socket now charges each record and each read.
- A peer could cause a dial per second by changing its address. Outbound connections are charged too.

A wrong guess was that a connection costs 2 ms. 49 peers whose malformed gossip frames closed each connection then took 32% of a
core, against at most 23% for the ten other patterns. It is now charged 5 ms.

## The cost of a small gossip frame in the first release

At one budget unit per frame, the flood test's pings cost 7.2 to 11.6 CPU-seconds in 20 s, against a limit of 8.0. A profile
showed the writes of the replies and scheduler wakeups. At four units per frame no pattern cost more than 3.5 in two runs.

## Review at c913189

A model that wrote none of the code [read it briefly](agreement.md#review-at-c913189). Each test failed before its fix.

| Defect | Fix | Test |
|---|---|---|
| The rate limit charged the decoded size. A 4 MiB frame that repeats an empty field took about 0.4 s to decode and cost one unit. | Charge the encoded size before decoding | `TestMeshFrameIsChargedForItsEncodedSize` |
| Work preceded `Limiter.WaitN`, which refunds when the connection closes. A reconnecting peer had 40 of 40 frames processed instead of 3. | Wait first; never refund | `TestReconnectingDoesNotResetRateLimit`, adapted to the new `AdmitFrame` |
| One frame could cause 1,024 complaint checks under the ceremony's mutex: 17,408 units, of which 10,000 were charged. | One false complaint per blocked author and frame; charge in full | `TestBatchChecksOneFalseComplaintPerBlockedMember` |
| A round change and a request with the matching digest sorted the whole inventory at no charge. | Charge the rebuild | `TestInventoryRebuildIsChargedWhenDigestsMatch` |

Open at that commit, from reading and not reproduced:

- Malicious members can add about 24,000 complaints and reveals about their own dealings at size 150. Honest peers pay
  for relaying them from their own rate limits, and the simulator does not model that limit.
- All peers share one limit on beacon partial signatures computed on request, so one peer can slow a backfill.

## Review at 2a7483d

A model that wrote none of the code [read it once](handover.md#review-at-2a7483d). Tests that their authors had changed:

| Test or rule | As strict? |
|---|---|
| The deleted limiter tests of the epochs and the beacon | Replaced by `TestFloodIsReadAtTheRateOfTheBudget`, `TestReconnectLoopSpendsOnlyItsOwnBudget` and `TestRequestFloodStaysWithinTheBudgets`. Only the last was read. |
| Flooders that no longer deal | Yes for the ratio, since both runs now burn equally. Floods by members that also deal are no longer covered. |
| The two flood patterns that failed on shared cores and passed on a rerun | The test is unchanged, but the cores and the commit both changed, so the cause of the failures is not established. |

## Review before the second release

A model that wrote none of the code [read it](gossip-standby.md#review-before-the-second-release). Tests that their authors had changed:

| Test | Judgement |
|---|---|
| `TestReconnectLoopSpendsOnlyItsOwnBudget` | **Weaker; restored** as a check that the budget refills. `TestFloodIsReadAtTheRateOfTheBudget` is for the rate. |
| `TestFloodStaysWithinPeerBudgetAcrossConnections` | Its limit tripled with the product's budget. A budget per connection would still exceed it. |

## A flood test that measured the dealing window

The flooded member's test entered CI with seven members, whose burns take 12.5 s. It failed: 31.9 s against a limit of 25.7 s.
The flood cost about 2 CPU-seconds; the rest was the dealing window. A flooder is running but never deals, and since a member
prevotes only when it is ready, nobody may end that wait early. For a flood of one needed member, that is slower than the second release. With 150 members the limit had always exceeded the window.

The first reaction was to lengthen the burn until the test passed, which a second model rejected: it hid the changed behaviour.
The burn is restored. The limit now names the window, and a new check keeps the factor of two for the CPU time that the flood adds.
