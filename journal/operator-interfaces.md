# One node behind three interfaces

## Problem

The Go API, the HTTP API, the command line and the status page must give the same answers, and none may cost a one-core
member noticeable CPU during a ceremony.

## Decisions

- `tuvara.Node` holds all behaviour. An HTTP route decodes, calls one method and encodes; a command calls the client.
- The verdict ("on time, or waiting for what") is computed by the node and returned in `/v1/status`, so the CLI, the
  page and `tuvara_on_time` cannot disagree.
- `doctor` runs inside the node. A client-side version would examine the wrong machine, user and mount namespace, and
  could not ask peers to probe. It needs no token, so probes are limited to one in 5 s.
- `/readyz` ignores the number of peers. Otherwise the first seed of a network would never be ready, and a launcher that
  waits for it before it starts the next node would hang.
- Metrics are read at scrape time, and the Prometheus registry is built at the first scrape.
- The page polls once a second. Events report only phase changes, and an event per member message would cost the
  ceremony's hot path even when nobody watches.

## Looking for the worst gap

`bench/interfaces` times each feature through each interface; the table is in `docs/performance/interfaces.md`. All runs
were on a shared, overloaded machine (load average 200 and more on 32 cores).

The transcript looked like the obvious candidate. It takes 39 to 43 ms over HTTP against 0.5 ms in Go, but that is JSON
for megabytes of hex, and nobody polls it. The worst call was the list of epochs: 59 ms for 32 epochs of 150 members,
against 0.002 ms on the small network, and as slow in Go as over HTTP. Each past epoch was decoded from disk and rebuilt
to fill eleven fields, and the page asks for 12 every second: nearly 3% of a core for each open browser tab.

The node now keeps the summary of each finished ceremony, and every durable change overwrites it. `BenchmarkListEpochs`
(12 epochs over HTTP, median of 50), alternating with the cache disabled:

| Run | Without | With |
|---|---|---|
| 1 | 28.2 ms | 0.23 ms |
| 2 | 28.8 ms | 0.35 ms |
| 3 | 25.7 ms | 0.22 ms |

`timed_out` is finished but not final, so `TestListEpochsFollowsALateCertificate` checks that a late certificate replaces it.

Start-up needed no work. From `exec` through one idle second to the exit after SIGTERM (no peers, GOMAXPROCS 32, median
and range of five):

| Validators | CPU time | Anonymous memory |
|---|---|---|
| 4 | 25 ms (23 to 29) | 3.7 MiB |
| 2,000 | 69 ms (64 to 76) | 7.2 MiB |
| 10,000 | 155 ms (137 to 167) | 12.8 MiB |

## What was wrong at first

- `status` said `OK` for half of the timeout while fewer than a quorum of members were connected. It now asks for
  attention from `ceremony_start`.
- Screenshots at committee 150 showed that a failed active epoch hid the progress of its replacement in the first line.
  The summary now lists problems first and progress after them.
- The reachability cache also kept "no peer to ask", so `doctor` failed for 5 s after the first peer had connected.
- Registering each path twice in `http.ServeMux`, with a method and without one for a JSON 405, panics:
  `.../public/latest` and `GET .../public/{round}` overlap and neither is more specific. Paths now select a method map.
- The benchmark first filled the address table with batches of 100 nodes whose only possible peer was the measured one.
  The set-up took over eight minutes, on tmpfs too, so fsync was a wrong guess. One node at a time takes 30 s. The
  suspected cause, not confirmed, is that the 100 kept evicting each other from that node's inbound connection slots.

## The registry reply

Giving `chain.Registry` a strict `UnmarshalJSON` also put the strict decoder into the Go client. Reading 2,000 validators
over HTTP took 21 ms against 0.01 ms in Go, the largest ratio of any call, and a reply with a new field would have been
refused. Decoding replies leniently takes 7.6 ms (medians of one run each). Commands take 9 to 27 ms whatever they do:
about 6 ms are package initialization and 3 ms the flag parser, and neither has one large item.

## Timer slack

`tuvara run` gives its threads a timer slack of 1 ms. For `devnet --validators 20 --committee 20 --burn 5ms --epochs 1`
under `perf stat`, three alternating runs had 64,000 to 67,000 context switches without it and 41,000 to 48,000 with it.
CPU time was within the noise: 6.6 to 6.9 s against 6.1 to 7.1 s.

## The reconciler's list of epochs

An audit by a model found that the reconciler asked for twice as many epochs as its state has, and the API refuses a limit above 1,000. A chain
that keeps all epochs in that state would have announced none after 125 days (`TestStateMayHaveMoreEpochsThanTheNodeLists`).

That audit also parsed 117 generated variants of a network file and of announcements of both versions, as people type or save them. None was
misread, and each of the 46 refusals names its cause.

## Measuring on a saturated machine

The figures at 224173e were taken at a load average of 200 to 300, on cores of their own. Many are two to five times those at 2a7483d on a less
busy machine: in the large network, status over HTTP went from 0.64 to 1.8 ms and an announcement in Go from 0.57 to 4.6 ms. A start with 40 epochs
went from 70 to 146-190 ms, and the indexing of 7,305 from 10.5 to 15.4 s. `--version` also went from 8.6 to 19 ms, so the load is the suspected cause. The
two commits were not run alternately, so a regression is not excluded. On one core, the large network's ceremony missed its one-minute deadline.

9310985 and 1fc052b then alternated on three idle four-core machines. The median ratio of 106 calls was 1.01, and `--version` took 15 and 16 ms, so
most of the difference was the machine. But the load was the wrong explanation for the announcement in Go: it took 4.1 and 4.3 ms against 0.7 to 1.1 ms, and over
HTTP 4.6 against 2.8 to 4.0 ms. Cancelling, reading one epoch and, in the large network only, signing (2.2 against 1.3 ms) were also slower in Go on every
machine. None was profiled. One run reached my time limit of 200 s before its last calls. The start times were not compared.
