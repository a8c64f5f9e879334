# The follower

**Problem.** Readers had to use a validator's API. With 5,000 readers at four requests a second, its p99 was 4 s, and it admits 64 subscribers.
Those limits protect the validator, so the fix is another process, and not higher limits.

## What can be proven

A signature covers less than a reply. The follower takes only signed bytes from an upstream, and derives the rest.

| Field | Options | Choice |
|---|---|---|
| A round's `randomness` and `time`, a handover's time zone | Compare, or derive | Derived, so a wrong one costs nothing |
| The chain ID, which drand's chain hash covers | A flag; the upstream's claim; the announcement | The claim counts once the announcement hashes to the signed ceremony ID. So a follower must serve announcements to be an upstream. |
| Start and period of the trusted key's epoch | The certificate: anybody can make one for any key. Agreement of all upstreams: with one upstream that is trust. A signed message: proves the ID, but may never exist. | The optional `CEREMONY_ID` of the trusted key. Without it `/info` is 409. |
| "Latest" | Fall back to an earlier epoch when the highest stalls, which would follow a cancellation | No fallback: an upstream that withholds rounds could then roll a client back to an old committee. |
| 404 | Relay it; require it from all upstreams | From all that work. With all, one dead upstream would turn each 404 into a 503. A round that is provably due is never 404. |
| 410 | Relay it | Only the own retention. An upstream's 410 would make a client give up. |

Three holes appeared only in review or tests:

- Without a handover, an ended chain-paced epoch stayed "latest" for ever, also down a chain of followers. A poll now compares the upstream's active epoch.
- A poll that a slow disk blocks left the upstream "synced". A success now expires.
- After damage to the handovers, a refetched epoch did not load its stored rounds, and then dropped each as already held.

## Upstreams

Choosing one upstream and failing over needs a rule for "slow", which a liar can stay just inside. So every upstream has its own poll and event stream, and the first
valid copy wins; a held item costs no pairing. Only single fetches choose, with a hedge of 200 ms. One byte rate per upstream bounds what floods of any kind cost.

Round files also hold the handovers and messages, which have fixed sizes. bbolt would have needed its own checksums and repair.

## Timers

A later review, by reading, asked of each timer whether a rule could replace it. None was replaced, and none decides whether data is accepted.

| Timer | Why it stays |
|---|---|
| Poll, 1 s; scan, 1 min | Events already start a poll, and a new active epoch a scan. But an upstream can omit events, and the stream has no replay. |
| `divergenceTimeout`, 10 s | An epoch's first round precedes its handover. Only time tells that gap from a handover that never comes. |
| `startGracePeriod`, 2 s | The rule "ready after every upstream's first poll" would let one silent upstream delay the readiness by 10 s, and a slow liar by more. |
| `syncLifetime`, the request and idle timeouts | A blocked disk or a dead path causes no event. |
| `hedgeDelay`, 200 ms | Asking all upstreams at once would multiply the validators' load. |
| `minPollInterval`, `failureLifetime`, `backfillPause`, the backoffs | They bound the work that upstreams and clients can cause. |
| `earlyRequestTolerance`, `latestWaitTimeout` | They bound a client's wait. |
| The idle backfiller's wakeup, 1 s | This one could go: the earliest `retryAt`, and a signal for each change of the epochs, would replace it. That is more code, to save one wakeup beside each second's polls. |

## Cost

`bench/readers`, with the conditions of docs/integrate/follower.md; 5,000 clients. Versions ran alternately.

| Subscribers, p99 from the release | ms |
|---|---|
| One encoding per event and one flush per batch; a channel of 4,096 events per subscriber would have taken 1.1 GB | 117, 104, 96 |
| Also one channel instead of a `select`, and no deadline per event | 103, 102, 105 |
| Also a slice of subscribers instead of a map (chosen) | 83, 87, 85; later 89, 99, 87, 83 |
| The slice alone | 106, 81, 101, 107 |

I expected the deadline, 9% of the profile, to matter most. Neither change gains clearly by itself: the cost is cache misses, and the map's random order caused
most. The kernel needs about 9.5 µs per write, over half of it for the receiver's side of loopback. So the limit is 48 ms plus the round's 11, and we are at 1.5 times that.
Writes from one goroutine to hijacked sockets could approach it, but need their own buffering and timeouts. I did not build that.

| Readers at four requests a second, p99 | ms |
|---|---|
| Validator, release 32be1b4 | 3,367, 3,027, 3,728 |
| Validator, now; it still evicts above 512 connections | 2,051, 2,109, 2,169 |
| Follower, the latest round | 26, 26, 34 |
| Follower, an old round from its file | 676, 532, 567 |
| The same with a cache of 4,096 rounds (chosen) | 35, 51, 59 |
| Follower with `GOGC=400`, at twice the memory, against 100 | 66, 39 against 49, 57; not adopted |

The follower's "latest" does not wait for a round that is due, as a validator's does: that wait would be its p99.

**What stands in the way.** A request costs 32 to 40 µs: 41% in the kernel, 18% in the handlers, and the rest in `net/http` and the runtime. So 5,000 requests
at one instant need 160 ms or more, and 100 ms would take another HTTP server, or a second core. Readers of uncached rounds or old messages saturate the core at about 18,000 a second.

With 500 readers that never pause, a validator on one core now serves 17,500 to 19,300 replies a second instead of 11,600 to 16,400, but its p99 is 140 to 172 ms instead of 51 to 84.
The cause is the three spare processors of [rounds-first](rounds-first.md): with `GOMAXPROCS=1` it is 44 to 64 ms. The follower has none.
