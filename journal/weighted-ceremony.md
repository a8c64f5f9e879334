# The ceremony with weights

## Problem

The ceremony counted its quorums by weight already. But it held one share per member, and several rules counted members where
they meant faulty weight. With three members of 30% each, all other members together may be faulty.

## Decisions

| Rule that counted members | Now | Rejected |
|---|---|---|
| Lottery: the rank of one draw | The lowest of one draw per unit of weight. The faulty weight has the lowest rank with a probability of at most `f/W`, however it is split. | |
| `f` lottery rounds, `f` skipped proposers, a doubled hop every `f+1` rounds | `k`, the number of the lightest members that weigh at most `f`. One of `k+1` scheduled proposers is honest. | `f` itself: 10 members of total weight 4,096 would wait 1,365 rounds for a longer hop. |
| One secret, uniform order of peers | An order by weight for relays and fetches, which need an honest source. A uniform one for forwarding a decision, which must reach light members too. | One order by weight: light members would hardly ever get a forwarded decision. |
| Periodic syncs in that order | Every second one is drawn by weight. | All by weight: a light member's only copy of a message would be found late. |
| One frame per quorum | Batches split at 1,024 messages and 500 KiB of bodies. A quorum can have 1,334 votes, and one reveal 43 kB. | |

Eight relays drawn by weight are all faulty with a probability of at most `(f/(W-w))^8` for a member of weight `w`. That is 1 in 6,500 for a
light member, and 1 in 256 for one of weight `f`, which then depends on its syncs.

A dealing's signature covers only its digest. So admission checks the body against it, and so does a restart: a complaint about a body
that a relay had changed would open shares of an honest dealing. The strategy `mismatched_body` tests that.

Versions 1 and 2 share all of this code. Their simulations have the same fingerprints as before, in 400 of 400 seeds.

## A wrong guess: the own clock at its weight

The first version gave every clock in the median its member's weight. 2,400 random seeds passed. The search then found, after 32 trials,
a ceremony without a key: a member of weight 10 with a fast clock, and 13 of 40 that lied about theirs. The member's own clock confirmed itself, so it stopped,
and every quorum needed it. The own clock now has the weight 1. The honest peers of any member weigh at least `f+1`, so lies never make a majority.

## Cost

Version 3 hashes a dealing twice into a Merkle tree, at admission and in the job: 2 x 80 µs at 1,000 members, against 30 µs for one plain hash.
`BenchmarkMember` showed 2.03 to 2.08 s against 1.86 to 1.91 s for version 2. A third pair, 2.01 against 2.69 s, was disturbed by other load.

| Option | Result |
|---|---|
| Keep the parsed part from admission | Not built. It pins the frame's copy of the body beside the record's: 64 MB at 1,000 members. |
| One batch that several jobs share | Not built. The other workers would wait for the first one's check. |
| A job also checks up to 128 dealings from the end of the queue | Chosen. Nothing is shared or waits, and every dealing still has its own job and burn. |

`BenchmarkChecks` receives and checks real dealings, on one core of a busy machine, in three runs:

| Members | Version 2 | Version 3 without batches (one run) | Version 3 |
|---|---|---|---|
| 150 | 126, 132, 155 ms | 218 ms | 98, 98, 98 ms |
| 400 | 540, 551, 559 ms | 612 ms | 307, 327, 347 ms |

The first measurement showed no gain at all (312 to 357 against 308 to 344 ms at 400). It used member 1, where evaluating a polynomial takes only additions.

With fewer than 32 waiting dealings, as without a burn, there is no batch, and version 3 stays about 0.1 ms per dealing dearer at 1,000 members. A batch holds
a core at normal priority for up to about 100 ms. Its effect on the latency of rounds was not measured.
