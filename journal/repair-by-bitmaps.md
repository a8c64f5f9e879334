# Repair in proportion to what a member lacks

## Problem

Late was treated as lost. Every connection started a pass at once. An inventory listed a whole group's 32-byte hashes when one message differed, three or more holders were asked
for each missing dealing, and eight relays each forwarded every body. After a [power loss of 1,000 members](time-after-the-deletions.md) the mean member received 91 MiB of inventories and 395 MiB
of fetch replies for a transcript of 62 MiB. First dealings now [move by request](../docs/design/dissemination.md); this entry is about everything else.

## What a sync compares

| Option | Verdict |
|---|---|
| Bitmaps per topic, which includes the subject | On paper. They are exact for votes, but a split round has up to `n` topics, and each version 3 dealing has its own subject. |
| Bitmaps with a sum or XOR of the hashes | On paper. It is incremental, but linear: with over 128 double signers, two different sets can be given one checksum. |
| One round trip, in which the request has the bitmaps and the reply the messages | Only for the last votes of a quorum. In a catch-up with many peers it gives one copy per peer. |
| **A bitmap and a SHA-256 digest per kind, stage and round** | **Chosen.** The requester hashes its own messages of the peer's authors, so the digests match even if each lacks something of the other. |

A digest that still differs after the fetch means a double signer or a refused message. The pass then reads that group's hashes with the old pages, which also serve nodes of 32be1b4.
So compatibility costs one flag per peer. [An earlier entry](paged-sync.md) rejected bitmaps because they hide conflicts; the digest is what it lacked.

"Has synced" still covers every message under the member's own signature, which a summary names by hash, and every message that a rule can use. It no longer covers votes of a decided stage,
other members' unsupported lists, and dealings that are on their way.

## Each change's gain

Simulated, 150 members, seed 0, one run each. Each row adds to the one above. The cells are the last key in seconds, and the median member's MB: sent, but received after the power loss.

| Change | 2 Mbit/s | One core | Power loss |
|---|---|---|---|
| Before, 283ce2e | 86.5; 23.6 | 159.9; 4.1 | 7.0; 7.2 |
| Bitmaps, and a budget for passes | 53.9; 11.3 | 157.2; 1.9 | 7.0; 6.5 |
| The exchange of dealings, with the old repair beside it | 51.0; 17.7 | 197.2; 4.5 | 6.8; 6.8 |
| No repair of first dealings; values in waves | 11.8; 2.4 | 179.1; 2.4 | 6.8; 2.5 |

Neither half works alone: while syncs and relays fetched dealings too, the exchange made it worse. Later rows ran on version 3, with other work merged, so each is compared with its own parent.

| Change | Measure | Without | With |
|---|---|---|---|
| Retries take credit | Requests per member on one core | 666 | 384 |
| The last votes from a near peer | Last key with 1% loss and 49 stopped, four seeds | 3.9 to 4.2 s | 3.0 to 3.4 s |
| | The same without a stop | 1.8 to 1.9 s | 1.8 to 1.9 s |
| A lock is forwarded from `f+1` round changes on | Seeds of 60 in which a hidden lock fails a lottery, with 100 ms commits | 12; before this work, 3 | 0 |

Not measured alone: four relays instead of eight without links to a majority, their joined frames, the delay of subscriptions, `HeldPrevotes`, and the budget for lists. Unit tests count their frames.

## On real processes

The exchange of dealings and other work are in the later commits too. One run each; the machine was shared.

| Run | Before | After |
|---|---|---|
| 1,000 members on 125 machines lose power: inventories and fetch replies of the mean member | 91 and 395 MiB | 1.0 and 0.25 MiB; everything received is 1.10 times what it lacked |
| 100 members on four cores are killed: received / lacked | 6.0; a second run, beside other load, had no key | 2.7, of which the beacon is 0.2. At 9115029e with a slower beacon, 2.2. It lacked only 0.6 MiB, so the votes and summaries count. |
| 150 members, 90% without an inbound port: the busiest member sends | 197 MiB | 22.8 MiB; the mean reachable one about 19, of which 14.8 are dealings |

## What went wrong

- **A member's own stored value left the summary** with the other members' lists. The simulator's check of a restored member's history found it in a random seed, on main.
- **The exchange pauses a source that has failed for up to 30 s.** With no dealings in the sync, a lone objector failed 13 rounds. Letting requests by hash bypass the pause left 8. The sync now fetches
  dealings when the exchange has no source.
- **Hidden locks failed more lotteries** after the first changes. I guessed that the forwarded votes waited for a commit. Sending them at once changed nothing: the locked member had not yet
  entered the next round, because the malicious members' round changes went only to the others.
- **Credit by the clock is no budget.** Sixteen passes a second and four retries each made 620 requests in 20 s on one shared core, although none was lost.
- **Finished ceremonies caught up too,** which is the likely cause of a third of the 1,280 inventories after the real power loss of 1,000. That fix is not measured at size.

## What remains

- A member that leaves a round gets the prevotes that it lacks from every locked member. That is quadratic if it lacks many. Any sampling would let one hidden lock fail a lottery, which G12 excludes.
- Complaints and reveals are still compared by hash lists, and a double signer forces the list of its group. Both need a malicious member, and cost what every sync cost before.
- A value's holders are asked in waves, so `f` silent voters can delay a large list by several hops, where all were asked within one. [A later test](silent-voters.md) checks G12 with them.
- A list of dealings travels as hashes. A bitmap with exceptions would make a split round's lists free, instead of bounded.
- A late member fetches the prevotes of a decided stage if they arrive in the same pass as the precommits: 110 kB per stage at 1,000 members.
- Admission and the transcript are linear in a healthy ceremony. In one profile of 1,000 members they took about 0.1 CPU-seconds beside the signatures and digests, and their tables 3 MB. The memory was the dealings.
