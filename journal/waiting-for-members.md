# Why round 0 failed at size, and what members wait for

## Problem

At 512 members, a quarter of them on 25 Mbit/s links, round 0 of the first agreement [failed in every run](time-after-the-deletions.md) without a restart. With 170 stopped, the first
agreement took 9.8 s and the second 2.6 s, and the members were idle for three quarters of that.

## The trace

`TestMeasureLoad` now prints when each step's messages left, and which values they named. Commit 283ce2e, version 2, `thin_links_stop`, 512 members, seed 0:

| Step | Senders | First / half / last, s | Values |
|---|---|---|---|
| Prevote, round 0 | 342 | 0.7 / 6.1 / 7.5 | 306 have all 512 dealings. 36 have 36 other values. |
| Round change | 342 | 8.4 / 8.5 / 9.5 | |
| Proposal, round 1 | 10 | 10.1 | All the same |
| Prevote | 342 | 10.5 / 10.5 / 10.9 | All the same |
| Round change | 342 | 11.4 / 11.4 / 11.5 | |
| Precommit, round 1 | 341 | 10.9 / 12.1 / 12.4 | One short |
| Prevote, round 2 | 342 | 12.8 / 13.5 / 15.2 | All the same |
| Precommit, round 2 | 342 | 15.2 / 15.8 / 16.2 | |
| Report | 342 | 16.2 / 16.4 / 17.3 | |
| Prevote, stage 2 | 342 | 17.5 / 19.3 / 22.1 | All the same |
| Key | 342 | 22.7 to 23.2 | |

The times are measured. The causes are inferred from them and from the code.

1. **A tenth of the members give up on a dealing that exists.** On a congested link a connection backs off for seconds, and the answer to a liveness check waits behind the dealing on it.
   Each such member misses other dealers, so each has its own value. Without a fault, 64 of 446 did. With a third stopped, the quorum needs all 342, so one is enough.
2. **Round 1 fails although all prevote one value.** A proposal lists 512 hashes, so each proposer sends 8 MB, which takes a thin one 2.6 s. Its prevote waits behind that, past the timeout.
3. **Stage 2 waits for the stopped members again,** for one measured hop. That was measured after each failed round, amid those queues, and the sample ended with the slowest live member's answer. It came to 5 s.

My first guess was that stopped dealers had left their dealings with a few members. In this run every dealing reached the others.

## Changes

| Rule | Replaces |
|---|---|
| A dealing is awaited while a peer offers it, and has not failed to deliver. | The dealer's answer as the only sign that it will come |
| Liveness checks go only to dealers with fewer than 8 sources, and begin a hop after the start. | Checks of every missing dealer each second, from the `q`-th dealing on |
| A part counts for a vote once `f+1` members have prevoted a value with it (`spec/follow.pml`). | Whole dealings on every voter's disk |
| Round 1 of version 3 is leaderless, and the links are measured only before a round with proposals. | The first lottery, which G12 already counted as lost |
| No report is awaited from a member that did not vote in stage 1 and has been silent for the failure timeout. | One more hop |
| An event reads one awaited member, and a round change updates two sums. Substitutes scan the ranks four times a second. | Loops over all members. A substitute's event at 2,000 members took 7.5 µs, and takes 1.0. |

## Six steps after the slowest download

With those rules, round 0 decided on real machines, but 170 stopped members still cost 12.9 s. The last member was ready at 8.6 s, the one before it at 6.1 s, and the six steps that followed
took 4.3 s. With `f` stopped, every step waits for whichever member stalls longest in it, and some machines lost half of their time to steal. So the number of such steps counts, not their message delays.

| Rule | Steps saved |
|---|---|
| A member follows `f+1` prevotes before its parts arrive. A value lists only hashes, so each prevote comes with an unsigned bitmap of its dealers, which is true once `f+1` members have sent it. | The two votes of stage 1 |
| If a quorum needs every running member, each prevotes in stage 2 with its own report. Then the voters themselves are the `q` members with valid shares (`spec/values.pml`). | One |

The first version of the second rule accepted any own report. A reviewing model showed that a restored member can adopt its report before the complaint that it depends on, and fixed that.

## Results

Seconds to the last key. Each figure is one run, and other changes landed between them, so only the trace shows each rule's own part.

| 512 members, 170 stop | Simulated | Real, without steal time | What the trace shows |
|---|---|---|---|
| Before | 23.2 | 18.7 | Rounds 0 to 3 |
| Waiting by sources, with [requested dealings](../docs/design/dissemination.md) | 10.8 | | Round 0 decides. The last prevote comes at 8.6 s. Stage 2 waits 0 s for the stopped members, instead of 5. |
| Voting with parts; eight members share each thin link from here on | 6.4 | 12.9 | The last prevote comes at 5.2 s. The mean member sends no liveness check, instead of 2,273 checks and answers. |
| Three steps | 5.8 | | The last prevote comes at 3.8 s, and the last report at 5.1 s. |

At 1,000 real members with 333 stopped, the first agreement ended at 7.8 s at the median, in round 0, and the key came at 18.3 s instead of 33.0. One starved member finished its checks at 15.8 s, and the quorum needed it.
A split of round 0 among 13 simulated members is decided 1.1 s after the first prevote.

**150 members with 1% packet loss miss their 1.5 s.** They take 1.7 to 2.0 s in the simulator, and took 2.5 s on real machines. There the slowest member had its dealings at 2.0 s, and the others waited 0.85 s for its report.
Not waiting would give about 2.1 s. It would also leave a cheater qualified whenever its victim lags, so the wait stays.

## The search with a burn of 8.5 s

The search ran at 19 and 31 members, with two lotteries of each stage lost, and its worst plans were repeated at size. [Ceremony performance](../docs/performance/ceremony.md#512-seats) has the figures.

- **It found one bug.** A member starts all its jobs once fewer than two per worker are left, which is also true when the first dealings arrive. Dealers that sent two dealings first so wasted
  six burns on four workers. Members accept a waste of one burn per worker, so honest proposals failed until round 8 doubled that limit. Now that rule waits until the member is ready. At 76 members, three seeds went from 12.7 to 14.7 s to 8.4 to 12.3 s, and one at 150 from 18.9 to 12.4 s.
- With 200 ms commits and a member 200 ms further away, which G12 does not cover, it reached 27 s at 19 members before that fix.
- With threshold dealers and an honest candidate's clock an hour behind, beside `f` stopped members, the key takes a dealing window longer. That is `f+1` faults.
- **The leaderless round 1 costs an attacked agreement one round,** because malicious members can always split it, and an honest member won that lottery two times in three.

## What was not built, or was dropped

- **Signed headers** ahead of the dealings. I first dropped voting before the download altogether, because two message delays are 0.3 s. On real machines a step took 0.7 s. The bitmaps give the same without a new message.
- **A sync with the authors of the next step's messages,** to replace a lost vote. At 150 members with 1% loss and 49 stopped, three seeds went from 4.0 to 4.3 s to 3.6 to 3.8 s. A fetch from a near peer replaced it.
- **A longer wait for members with few links.** With 90% closed ports on four simulated cores, it changed no run.
- **Following a value that lacks a held dealing.** With `f` stopped, one holder then could not split the round. But `f` malicious members and one honest one could omit what all others hold.
  A member can rule out `f+1` holders only on `q` prevotes, which is the existing exception.
- **Following in stage 2.** Complaints are small, so nobody lacks them for long, and it would let one early member end everybody's wait for complaints.
- **Always sending the prevote of stage 2 with the report.** With a short burn, a cheater stays qualified whenever its victim is in the slowest third.
- **The confirmation as the precommit of round 0.** The certificate stays unique. But an honest member would sometimes confirm two results, which the verifier and the chain punish.
- **A late precommit,** for the round that a member has just left, would have saved round 1 above. It is safe, but lets malicious members lock one member after the next proposals.
- **A delayed precommit** when the round is ending. With a leaderless round 1, the attack with hidden locks reached the first lottery more often, and failed it in 4 of 9 seeds with 100 ms commits. Delaying by a hop on `f+1` requests fixed
  that, even with 200 ms commits, but failed up to eight lotteries in a row for members with slow disks. Delaying only on the own request and a majority's passed both tests. It was dropped when
  locks began to be forwarded earlier and without a commit, which is enough.
