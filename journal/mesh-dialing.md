# Who dials, and when

## Problem

One dial per pair is the minimum, but a member may accept no connections, and after a mass restart the early starters
dial peers that are not up yet. The goals are 1.05 dials per pair in a cold start, and 2 per pair and 10 s in a restart.

## Backoff

`go test ./internal/sim/meshsim -run '^$' -bench ThreeRegions`: 150 members restart at random times within a spread, a third
on new addresses, which take up to 3 s to arrive. Dials per pair, as the mean of two or three seeds:

| After a failed dial | Spread 0 s | 1 s | 3 s | 10 s | Worst time after the last start |
|---|---|---|---|---|---|
| Backoff doubles from 2 s to 15 s | 1.50 | 1.83 | 1.99 | 2.61 | 6.8 s |
| Quadruples | 1.43 | 1.74 | 1.86 | 2.33 | 7.1 s |
| 15 s at once | 1.40 | 1.69 | 1.79 | 2.17 | 7.0 s |
| 20 s at once | 1.39 | 1.69 | 1.78 | 2.11 | 7.1 s |
| 15 s at once, fallback delay 4 s instead of 2 s | 1.37 | 1.65 | 1.72 | 2.00 | 6.6 s |
| **15 s at once, fallback postponed (below)** | 1.37 | 1.65 | 1.71 | 1.90 | 8.6 s |

Exponential backoff was the wrong first guess. Early retries gain almost nothing, because a peer that starts dials back
and a new record resets the backoff. The fixed 4 s delay was rejected because every single restart, and every member
that accepts no connections, would pay it.

## Overload

The simulation has no CPU time, and hid this: when handshakes take longer than the fallback delay, the other ends dial
too and add to the load. 150 processes on 4 cores of a shared, heavily loaded machine, three alternating runs of
`bench/mesh`:

| Cold start | Dials (minimum 11,175) | Time | CPU-seconds |
|---|---|---|---|
| Fixed fallback delay | 20,958, 20,201, 21,204 | 7.5, 7.0, 7.4 s | 22.6, 25.4, 25.8 |
| **Postponed while preferred dials complete** | 12,039, 11,917, 12,156 | 4.3, 4.9, 5.0 s | 16.7, 15.8, 19.1 |

The price: a restart of all, which ends with fallback dials, took 7.6 to 8.0 s instead of 4.0 to 5.4 s. It can now be slower
than go-libp2p with every node dialing every peer, though with under half of its dials. The postponement is capped at 4 s, so
that a peer that reconnects in a loop cannot block other dials.

The first run under overload hung. The sockets showed a complete mesh: the benchmark waited for the socket count, which
changes without an event when a crossed connection is discarded.

## Triggers instead of a constant rate

The policy above retried each lost peer every 15 s or so, forever: 51,273 dials in a ceremony with 6 members offline, and 8.7
per second from a member that was cut off. Yet a heal took 22 s, because each pair found out by itself, and a restart 8 s,
because of the fixed fallback delay. The simulation had only required a mesh within three minutes, and never counted retries.

`bench/meshpolicies/run` applies each alternative as a patch. Dials per new connection, and the worst time of three seeds:

| Retries | 6 offline | 49 offline | 40 cut off for 4 min | Restart over 10 s |
|---|---|---|---|---|
| Backoff of at most 10 s | 6.0 | 58.9 | 23.4, 11.1 s | 2.23, 5.5 s |
| Backoff of up to 2 min | 1.87 | 9.8 | 10.7, 116.7 s | 2.23, 5.5 s |
| Plus: a lost peer that answers redials the others | 1.87 | 9.8 | 11.1, 1.8 s | 2.46, 4.4 s |
| **Plus: with many lost peers, one probe every 3 s** | 1.87 | 6.0 | 6.3, 1.5 s | 1.94, 5.9 s |

| Fallback delay | Cold start | Restart of one | Restart over 1 s | 3 s | 10 s |
|---|---|---|---|---|---|
| None | 1.90 | 0.6 s | 2.48 | 2.57 | 2.72 |
| 1 s | 1.00 | 1.5 s | 1.93 | 2.21 | 2.53 |
| **From the node's own preferred dials** | 1.00 | 1.1 s | 1.80 | 1.76 | 1.94 |

The last column was 1.90 with the first policy, at 8.4 s. Wrong guesses on the way:

- Postponing the fallback while any inbound connections arrive made a single restart take 6.4 s: the peers' regular retries
  look like progress. Without any postponement for starting peers, a restart over 10 s cost 2.27 dials per pair. The share of
  the node's own dials that have failed separates the two cases.
- The median dial time alone gave 1.16 dials per pair in a rotation, because the first samples come from the same region.
- A transient connection was kept when its peer became expected. In 2 of 20,000 seeds it led to an instance in standby, and
  stayed open in place of a dial to the active one. It is now replaced.
- One of 100,000 seeds needed over 160 s. The longest backoff plus the longest fallback delay was three minutes, so their sum is
  now capped. Seed 25126 failed because of the simulation itself: a second, shorter pause resumed a process without its timer.

## Can the simulation fail?

Each bug was seeded alone, and `TestMeshFormsAfterFaults` caught each in its default range.

| Seeded bug | Seed | Check |
|---|---|---|
| The newest connection always wins | 3 | The ends resolve crossed dials differently |
| The process nonce is ignored | 3 | A new process is refused |
| No fallback dial | 6 | No connection after three minutes |
| Backoff cap of 10 minutes | 6 | No connection after three minutes |
| Departed members stay connected | 1 | Connection to a departed member |

## A side that restarts while it is cut off

One pair connected 32 s after such a heal. A returning peer counted as a healed path only if its process was the known one, so
that a mass restart would not redial everybody at each start. After this heal no process is known, and the last pairs waited for
their backoff. A new simulated scenario showed it at once: 17.1 s after a cut of 15 s, and 30.6 s after one of 4 minutes.

The process was the wrong thing to look at. The failed dial already says whether the path was broken: a host without a running node
refuses the connection, and a partition does not answer. With that rule alone the two cases took 14.6 and 1.6 s. The 14.6 s were the
fallback delay, below. A firewall that resets connections still looks like a stopped process, so there a restarted side waits for its retries.

The first test on 12 processes, in which the smaller side restarts, passed on 1fc052b too. A restarted node knows no earlier process, so its
own first successful retry already counted as a heal. The fault is certain when the *larger* side restarts: that side has lost too few peers to
probe, and the smaller side meets only new processes. Seconds from the heal to a full mesh, after a cut of 45 s, alternately on five cores:

| Processes | 1fc052b | 9222aa7 |
|---|---|---|
| 4 of 12 restart (the second column at 446ead3) | 2.1 | 1.0 |
| 9 of 12 restart (the same) | 25.9 | 0.7 |
| 50 of 150 restart | 15.0 | 4.7 |
| 134 of 150 restart | 15.6, 25.9, 32.4 | 2.7, 2.2, 3.2 |

## Faked heals

A member that ignores a dial and then connects looks like a healed path. To bound the dials that this causes, each lost peer had a delay
that quadrupled with every heal that did not reach it. Malicious members could thus raise it to two minutes, and the real heal waited as long.

The limit was on the wrong peer. It is now on the one that returns: its return counts once in 3 s times the number of peers. A return within
3 s of the last one used to be ignored, which let a faked one hide a real one; it now schedules the next dials. With 49 of 150 faking and 50 cut off,
46 peers were still unconnected 10 s after the heal, and now none is. The 22 simulated scenarios give the same figures as before. The price is that
`f` malicious members can cause one dial to each lost peer every 9 s on average, instead of every two minutes.

## One scan per event

Each event scanned all peers three or four times. `BenchmarkColdStart` connects 1,000 members; three alternating runs:

| | CPU time, ms |
|---|---|
| 446ead3 | 57, 54, 67 |
| Times as integers instead of `time.Time` | 20, 17, 17 |
| **Connections share a scan: one per 100 peers, within 10 ms** | 9, 4, 4 |

A heap of deadlines would avoid the scan, but every connection changes the fallback delay of all peers. With shared scans, the simulated restart of
150 members over 10 s takes 4.5 s instead of 4.1 in the worst of 12 seeds, with equal dials; the other eleven scenarios that were repeated changed by at most 0.2 s.

## One formula for the fallback delay

The delay had become a fitted curve with five special cases. The alternative is `100 ms + 2 * dial time + 8 s * failed share^2`. It
needs no cap, because dial times are capped at 10 s. The curve with the heal rule above is commit 3a28eb2.

| Simulated: worst time of three seeds, dials per connection | Fitted curve | **Formula** |
|---|---|---|
| Rotation | 0.7 s, 1.00 | 0.7 s, 1.03 |
| Restart of one with 49 offline (the curve without the heal rule) | 1.4 s, 2.05 | 2.4 s, 2.38 |
| Restart of all over 3 s | 3.6 s, 1.78 | 3.5 s, 1.89 |
| Restart of all over 10 s | 7.4 s, 1.81 | 3.5 s, 2.11 |
| 50 restart during a cut of 15 s | 14.6 s, 1.41 | 2.3 s, 1.41 |

| 100 processes, three alternating runs | Fitted curve | **Formula** |
|---|---|---|
| Six cores, restart of all (s) | 15.8, 8.6, 13.3 | 1.6, 2.2, 1.8 |
| Its dials | 6,291, 6,548, 6,355 | 6,717, 6,482, 6,777 |
| One shared core, cold start (s) | 6.9, 8.6, 10.1 | 11.9, 15.8, 5.2 |
| Its dials, of at least 4,950 | 4,950 each | 4,967, 5,055, 4,952 |
| One shared core, restart of all (s) | 21.0, 29.6, unfinished after a 100 s test | 4.4, 13.4, 8.4 |

Overload was the reason for most of the special cases, and I expected the formula to double the dials there. It added at most 2%:
while a node is overloaded its own dials have not succeeded either, so the last term already holds the fallback back. Compilations
shared that one core, so its cold-start times decide nothing. The formula misses the goal of 2 dials per pair in the slowest restart,
and is kept because that restart takes half the time.

## A test that rejected crossed redials

`.ci/run` at 49ec83a passed the builds and linters, and failed in `go test ./...` on `TestHandlerErrorClosesConnection`
alone. It was not rerun, so the race detector and `.ci/steps` did not run in this check.

The test expects exactly one `connected` event after the disconnection. Both ends redial with unseeded jitter. If the
dials cross, the preferred dialer's connection can replace the other, and `Handler` documents a second `PeerConnected`
for that. The test fails 19 of 1,000 runs alone, and 22 of 1,000 before 7fc6427. In 1,000 instrumented runs, all 30 with
the extra event had a third dial, and every run ended with one connection at each end. The fault is in the test's
expectation. It was not corrected at that commit.

## Review before the second release

A model that wrote none of the code [read it](gossip-standby.md#review-before-the-second-release). Tests that their authors had changed:

| Test | Judgement |
|---|---|
| `checkArbitraryEvents` | **Weaker; restored.** Held connections had 10 minutes to close (now 30 s), and the timer bound equalled G8's 180 s (now 150 s). |
| `TestFallbackDialIsPostponedWhilePreferredDialsComplete` | **Weaker; restored.** The tolerance had grown from 10 ms to 3 s. |
| Mesh simulator's pause | The harness was wrong; the change only lengthens pauses. |
| `TestAddressFloodStartsOneDialPerInterval`, `TestQueuedFramesShareWrites`, `TestCloseAfterFlushDeliversFramesDespiteUnreadInput`, `TestTwoInstancesCauseNoDialStorm`, `TestRefusalOfThrottledPeerIsDelayed`, the router's test | As strict, for the new constants. |

## Review of both rules

A model that wrote neither read them, and found no way for malicious members to break G8. It found the [faked heals](#faked-heals), and one effect
that was left alone: members that answer slowly can be the last dial samples, and so raise the fallback delay to at most 28 s. Its cap was 60 s.

## A restart at full size

The reports at 512 and 1,000 members seemed to show a slow mesh after a kill, but that column was the mesh before the fault. The report now has both. The limits themselves had three faults:

- **The burst was 1,000 dials,** and a member of a handover at 1,000 has 1,332 peers. After the power loss the busiest member stood at exactly 1,000 dials, and the rest come at 32 per second.
  The burst now grows with the peers.
- **A node accepted 512 handshakes per second,** because a successful one also kept its slot for a second. A validator's budget already limits those, so it now frees the slot.
- **96 concurrent dials** made a slow member's queue outlast its peers' fallback delay, so their dials crossed.

`BenchmarkFullSize` in `meshsim` adds CPU time to the handshakes. 1,000 members, one seed; handshakes per pair, and the time to the mesh:

| Concurrent dials | Cold start | Restart over 1 s |
|---|---|---|
| 96 | 1.12, 3.8 s | 1.07, 3.4 s |
| 192 | 1.09, 3.9 s | 1.01, 3.0 s |
| 288 | 1.01, 3.2 s | 1.02, 4.0 s |

The limit is now 256. The further 0.3 to 0.4 dials per pair of a restart are refused by hosts whose node has not started, and cost no handshake. A rule that postpones the fallback while inbound
connections arrive could save only the last 1 to 9%, so I did not add it.

The `link` row of the budgets showed 5 to 7 s per member, but that is the estimate of 5 ms per connection, spread over all peers' allowances, and nobody waited. A handshake costs 0.4 ms.
The shared reserve was too small only above 1,000 members with the largest weight, where one peer's whole transcript costs 6.3 s. It now has 4 ms per mesh peer.
