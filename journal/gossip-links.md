# Gossip links: how many, and who may take a slot

Problem: G7 must hold while a third of the validators forward nothing. That needs an honest link at every node.
Figures are from the simulator unless they name machines.

## Three random links were too few

The first version had 3 random links and a parent, to keep idle bytes low. With a silent third, a node has no honest
neighbour with probability (1/3)^4 x e^-2, which is about two of 1,333 honest nodes. The first run at 2,000 validators
showed the tail: p99 5.2 s, worst 49.5 s. With 7 links the same estimate is 1.4e-6 per node. The price is about 85 bytes
per change, all of it stamps. `bench/gossipstrategies/three-links.patch` keeps the old setting; the comparison
is in `gossip-dissemination.md`.

## Reusing a former parent as a random link broke G7

It looked economical to keep the connection when a node changed its parent, and to close the oldest random link
instead. With the lowest third of the IDs announcing and withholding, nodes changed parents continually, and each
malicious parent displaced one random link. In 4 of 18 seeds at 150 validators, a node still lacked a record after
60 s. The default seed passed, so only a sweep over seeds found it.

The whole kind is "an attacker can cause the dial": parents, redials of lost peers, seeds. Each link now remembers why
it was dialed, and only a random dial displaces a random link. A lost inbound link no longer causes a redial at all.

## A full node evicts instead of refusing

Refusal lets 666 validators occupy every inbound slot, and makes a full seed useless. Eviction has the opposite
weakness: a flood of connections evicts honest dialers, which draw again until they hit attackers that never evict
them. The first answer was to redial the evicting peer. That caused a storm without any attacker: in a cold start many
nodes dial the same few early ones, and each redial evicted another node, which redialed. In the 30 s measured after
convergence, 2,000 nodes still made 100 dials per second.

An evicted node now makes an auxiliary dial to a random validator, and four more whenever that link is evicted too;
each runs anti-entropy. This is a mitigation from reasoning and no proof: `TestEvictionFloodEclipsesNobody` also passes
without it, and the chain ends if four draws in a row are malicious.

## Seeds

Four seeds that start together can each collect a network of their own, in which every node has all its links. Hence a
node keeps dialing seeds whose record it lacks, and a seed contacts every other seed once.

A cold start of 2,000 nodes on 209 machines in three regions took 65 to 75 s, against 3 s in the simulator, which has
no CPU limit. The seeds shared saturated machines, and that is the suspected main cause. It also exposed a fault: a
joiner took a slot at the end of the handshake, so in a burst it could be evicted before its record arrived, and the
seed had few records to refer others to. The service now waits for the first frame before it opens the link.
`TestFullSeedTakesTheRecordOfEveryJoiner` fails without this. Its gain on real machines is not measured.

## Sustained evictions

The mitigation above failed: with 30 of 200 validators evicting without pause, a record took 106 s. The earlier test ended
its flood before the check. Eviction is an absorbing process: an honest dialer moves on from every honest peer, and stays
at the first malicious one.

Rejected by calculation: protecting the oldest links (attackers never rotate, so they become the oldest); a secret priority
per listener (300 attackers take the top 23, and about 1% of 2,000 nodes end without an honest link).

Chosen: a public assignment of 16 peers per dialer, which the listener can verify, and a quota of evictions per validator.
`TestSustainedEvictionPreservesG7`, time until ten records are durable everywhere:

| Design, 200 validators, seed 1 | Time |
|---|---|
| Quota only | 8.7 s |
| Assignment only | 2.8 s |
| Both | 5.3 s; 2.9 to 6.5 s over 17 seeds |

The assignment is what scales, because 300 attackers have ten times the quota of 30. The quota bounds the handshakes that
evictions cause. With 300 of 2,000 validators evicting, both together take 7.2 s.

## Dead seeds

Seeds were drawn with replacement under one backoff, so 15 dead seeds of 16 cost up to 105 s. A node now tries each once per
pass, and doubles its dials each second: 5.7 to 6.1 s for 60 joiners in 17 simulated seeds, with seeds that drop packets.
A stagger of 250 ms was rejected, because it is shorter than a handshake between regions and would multiply the seeds' load.

## A joiner was evicted before its first frame

`TestFullSeedTakesTheRecordOfEveryJoiner` failed under the race detector on an overloaded machine. It sends 39 records
10 ms apart, and used the real clock because of the mutex below. On the virtual clock it passes 100 of 100 runs, and fails
10 of 10 if the seed does not wait for a joiner's first frame.

| Finding | Change |
|---|---|
| `closeGracefully` waited for a mutex that `Receive` holds across a socket read, which stops the clock of `testing/synctest`. | A channel guards the reader. `TestCloseAfterFlushEndsPendingReceive` hangs without it. |

With all records sent at one instant it fails 22 of 30 runs, so the race is in the product. `serveConnection` opens the link
and handles its first frame in two critical sections, and another joiner can evict the link between them. The evicted
joiner still gets its referrals and pushes its record on each new link, so this costs time and not the record. The fix is
to handle both in one critical section, which `serveConnection` now does when the peer's budget covers the frame. A peer
over its budget still waits as an evictable link, because the link limits are what bounds such connections. The test now
also sends simultaneously, 8 times per run: it fails 10 of 10 runs without the fix and passes 40 of 40 with it.

Before that fix, a model that had not written the move to the virtual clock reviewed it, with mutations in a separate clone.

**3540574, the full-seed test: less strict, and it hides the race above.** The assertion is the same, and the test fails
20 of 20 runs without the wait for the first frame. But the virtual clock finishes each joiner before the next one sends,
so the test can no longer reach the interleaving on which it failed. At 49ec83a it passes 20 of 20 runs, and fails 17 of 20
with simultaneous sends. The product needs the fix, and the test needs a case with simultaneous sends.

The cost is derived from the code, not measured. A node with 23 inbound links discards the evicted dialer's whole first
frame: its record, summary and outcomes, or a probe's challenge. The joiner has to publish through a referral or redial
the seed, and the probe counts as unanswered. No stored data is lost. The promise check at that commit spread the records
of 180 nodes in 1.6 s from a cold start, against the 60 s of G7.
