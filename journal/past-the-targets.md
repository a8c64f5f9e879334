# Past the targets: what fails next

## Method

The handover meets its time targets, so each shortage was increased until time or bytes grew faster than it explains. The **limit** is the time in which the thinnest link carries
what its member needs. Burn 0, protocol version 3, three regions, and seed 0 unless stated. Links are limited in both directions. Simulations are from b651b888 and 4d01a44a, with combinations of the
scenarios of `TestMeasureLoad` and of `disseminationsim`; rates below 1 Mbit/s took a temporary change of `sim.Link`. A whole ceremony of 512 needs 20 GB, so most have 150 to 300 members.

Every ceremony that ran to its end had a key within the deadline; the slowest took 877 s. One was cut off after 300 s, and not repeated.

## 1. Large dealings were requested again and again (fixed)

Only a whole dealing counts as progress, and after 100 ms without progress a second source is asked. With 4,096 seats a dealing has 262 kB, which takes longer than that on any link. Doubling
three times was not enough. Now a dealing's bytes beyond 128 kB add their time at 1 Mbit/s to the timeouts, so up to 2,000 seats nothing changes.

40 members with 4,096 seats, links alone, seeds 0 to 2. Seconds until the last member has all dealings, and the worst member's received / lacked bytes:

| Links | Limit, s | Before | After |
|---|---|---|---|
| Fast | | 3.1 to 3.3; 1.6 | 3.8; 1.03 |
| Fast, and a third stops | | 4.0 to 5.3; 1.4 to 1.6 | 5.3 to 6.0; 1.0 |
| A quarter at 25 Mbit/s, and a third is silent or slow | 2.2 | 3.8 to 5.5; 1.6 to 1.7 | 4.8 to 5.9; 1.0 |
| All at 10 Mbit/s | 8 | 24 to 25; 1.7 | 19 to 20; 1.1 |
| A quarter at 2 Mbit/s | 41 | 478 to 579; 11 to 13 | 58 to 59; 1.2 to 1.3 |
| A quarter at 1 Mbit/s | 82 | Unfinished after 600; 11 to 13 | 137 to 153; 1.5 to 1.7 |

So fast links lose 0.6 s, and faults up to 2 s. A whole ceremony with uneven weights, a quarter at 2 Mbit/s and `f` down had its last key after 47 s instead of 248.
Real processes gain little, perhaps because they have no link delay. With 30 members, 4,096 seats and a quarter at 3 Mbit/s, one run each: 90% had the key after 15 s instead of 21, and the last after 25 s in both. The worst
member received 8.2 MiB instead of 9.5.

| Option that lost | Why |
|---|---|
| The further time only once duplicates have exceeded their budget | Fast links keep 1.6 times the bytes, and a stop took 20 to 34 s. |
| From 64 kB on, at 2 Mbit/s | With 2,000 seats it saves few bytes, and slow sources cost 24 s instead of 12. |
| The same time in the uploader's timeout | No gain. |

## 2. The budgets' reserve was too small (fixed)

Its test claimed the largest threshold, but took the default one, and only the receiving side. With `t = q` and 4,096 seats, serving one peer all parts and remainders costs 5.9 ms per member, and the reserve had 4. That peer
would have waited 18 s at 1,000 members and 36 s at 2,000, by the test's arithmetic. The reserve now has 6 ms, which changes nothing up to 666 members. Above that, flooding peers get 2 ms per member more, once.

Handovers and messages had no such test. They exhaust no budget at 2,000 members, at a weight of 1,365, or at 95 messages per second. With three members of that weight, a message takes 1.2 s.
Not covered: the highest rate of messages while a flood keeps the reserve empty. It costs a gossip link about 3.5 ms per second, and the allowance is 3.

## 3. Rounds fail once one step's votes take longer than a hop

Seconds until the last key; in brackets the highest round, and the MB that the worst member received.

| Mbit/s | 150, all thin | Limit | 200, all thin | Limit | 200, a quarter thin and a third stops | 300, the same |
|---|---|---|---|---|---|---|
| 10 | 3.0 (0; 2.3) | 1.5 | | | | |
| 5 | 4.8 (0; 2.1) | 3.0 | | | | |
| 2 | 12.1 (0; 2.2) | 7.6 | 21 (0; 3.4) | 12 | 8.6 (0; 3.2) | 15 (0; 7.1) |
| 1 | 25 (1; 2.5) | 15 | 51 (1; 4.0) | 24 | 25 (1; 3.5) | 49 (1; 7.6) |
| 0.5 | 58 (1; 2.9) | 30 | **250 (8; 10.9)** | 48 | **221 (12; 12.1)** | |
| 0.25 | **345 (8; 8.2)** | 61 | | | | |

The knee is between 2.5 and 3.3 kbit/s per member, which would be 1.3 to 1.7 Mbit/s at 512; that size was not run. With the stop at 0.5 Mbit/s, every member prevoted the same value after 28 s. Each lottery then lacked the prevotes of 4 to 30
members, all of which the quorum needs. Each failed round adds round changes and liveness checks of all to all, and only round 12 was long enough. That is K16, beyond G12's 125 ms.
A remedy changes the rounds' timeouts, which malicious members must not be able to lengthen, so I built none.

## 4. If all links are thin, they idle

Links alone, 512 members, seconds until the last member has its parts; until it has all dealings:

| Mbit/s | A quarter is thin | Limit for the parts | All are thin | Limit |
|---|---|---|---|---|
| 10 | 6.0; 13 | 4.8 | 21 | 14 |
| 5 | 12; 26 | 9.6 | 42 | 27 |
| 2 | 41; 84 | 24 | 145, with 1.3 times the bytes | 68 |
| 1 | 74; 240 | 48 | | |

The median queue stays at 20 to 35 ms while the 99th percentile is at the router's limit. I infer that the smallest window, two dealings, is too coarse there. Larger dealings reach that point sooner: with 4,096 seats and all 40 members at 2 Mbit/s,
a ceremony takes 119 s against a limit of 41; before the fix, 169 s. At 0.5 Mbit/s it still takes **877 s and 4.6 times the bytes**. 150 members with threshold dealers at 2 Mbit/s were
cut off before the fix, when 90% had their keys.

## 5. Lying sources delay a thin member's remainders

Links alone, 512 members, a quarter at 25 Mbit/s. A third claims every dealing. The limit for all honest dealings is 3.6 s.

| That third | Parts, s | All dealings, s |
|---|---|---|
| Is silent; the same at 5 Mbit/s | 2.2; 8.4 | 14; 73 |
| Answers late | 2.2 | 22 |
| Answers nothing, reports long delays, and trickles unasked dealings | 2.7 | **191** |
| Requests all the time | 10 | 17 |

Except in the last row, the key needs only the parts. In a trace of the third row, no request succeeded after the offers had ended: the liars filled the window, and their trickle kept the member from being idle. I infer that the honest peers' claims were stale.
Asking one such peer for its status after each timeout should end that; it is not built. A whole ceremony also fetches by hash from voters, which this model lacks.

## 6. Combined faults

150 members. A restart of all begins amid the dealings, and lasts 3 to 5 s.

| Faults | Last key, s | Remark |
|---|---|---|
| 5% loss; with a stop; 15% with a stop | 1.3; 3.0; 5.8 | The bytes do not grow. |
| A stop, with closed ports on 90% | 3.5 | |
| A stop, with 400 ms commits | 9.7 | |
| A stop and a restart | 8.3 | |
| The same with a quarter at 5 Mbit/s, 5% loss, steal time and 100 ms commits | 12.7 | |
| A restart at 2 Mbit/s | 20 | The worst member receives 2.8 MB instead of 2.2. |
| Restarts of 1 to 2 s, every 2.5 s | 9.6 | Twice the CPU time |
| **`f` down, closed ports and a restart** | **26** | A member without links to `f+1` waits `RedialTime`, 20 s, before it votes again. |
| Closed ports at 10 Mbit/s | 19 | A reachable member sends 20 MB, which takes 16 s. |
| 200 members: closed ports at 5 Mbit/s, and a stop | 69 | The busiest one sends 39 MB, which takes 63 s. |
| 4,096 uneven seats; with a quarter at 25 Mbit/s; with closed ports | 4.3; 7.5; 5.3 | Before the fix. With closed ports the busiest member sends 374 MB. |

Real processes, without link delay, one run each unless stated; every key, share and round was verified:

| Members | Shortage | Last key, s | The worst member sent, MiB |
|---|---|---|---|
| 150 on eight cores, three runs | All upload at 2 Mbit/s | 12.8, 14.0, 12.6 | 2.8, 2.9, 3.0; no connection timed out |
| 64 | 0.5 Mbit/s | 14.5 | 0.8 |
| 48 | 2 Mbit/s and closed ports on half; with a stop; with all killed | 3.7; 2.1; 6.1 after the restart | 0.9; 0.5; 1.2 |

## The search's 19.2 s with threshold dealers

That plan pauses members of weight `f`, and sets a further member's clock back by an hour. A member that a wrong clock keeps out counts as faulty, so it is outside the guarantees. Its delay, with parts removed:

| Paused | The wrong clock | 200 ms commits and a slow link | Delay, s |
|---|---|---|---|
| `f` | Yes | Yes | 19.1 |
| `f` | Yes | No | 17.6 |
| `f` | No | Yes | 2.1 |
| One member less | Yes | Yes | 1.9 |

The honest candidates then weigh less than `t`, and other members deal only after the dealing window. Asking them after the second timeout would shorten that, but then a congested committee of 2,000 could all deal.
I left it. Without a wrong clock or a slow link, and with two lotteries lost per stage, a search of 640 plans at 19 members found at most 12.1 s.

With all of 512 members dealing, the search's worst attack has a delay of 13.8 s at 3bae2fa2, and had 13.7 s before. The target is 15.

**Not measured:** 2,000 members. Their links alone exceeded the seven CPU-minutes that I gave the simulation.
