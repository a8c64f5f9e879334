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

## Can the simulation fail?

Each bug was seeded alone, and `TestMeshFormsAfterFaults` caught each in its default range.

| Seeded bug | Seed | Check |
|---|---|---|
| The newest connection always wins | 3 | The ends resolve crossed dials differently |
| The process nonce is ignored | 3 | A new process is refused |
| No fallback dial | 6 | No connection after three minutes |
| Backoff cap of 10 minutes | 6 | No connection after three minutes |
| Departed members stay connected | 1 | Connection to a departed member |
