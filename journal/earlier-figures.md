# Earlier figures

Measurements of earlier commits, and the detailed tables that `docs/performance` now summarizes. Unless a section says otherwise, they ran on AMD EPYC
virtual machines with Linux and Go 1.26. The commands and methods that are not repeated here are on those pages.

## Simulated crashes and attacks

The [sweep](../docs/test/testing.md#adversarial-search) lets `f` members crash, pause or be cut off in 348 combinations of moment and position at 19
members, and repeats the worst eight at 150. With 16 workers the worst excess is 0.96 s; the target is 1.5 s. The same sweep gives
14.2 s on the ceremony of the previous release, 1fc052b.

Each lottery that a malicious member wins costs 1.1 to 1.5 s, and about one ceremony in 50 has five or more. Late dealings take 7.7 s to burn,
which are the `f` burns that G12 allows. In these runs every lottery with an honest winner decided, and no healthy dealer was left out.

Slow machines lengthen each round. The search's worst result at 19 members is 31 s. It takes four lost lotteries, 200 ms commits on all
honest members but one, and one member whose messages take 200 ms longer. On 1fc052b the search finds a plan that delays the key of 150 members by 1,428 s.

### Random scenarios

```sh
go test -tags e2e -v -timeout 0 -run Size4To13 -sim.seeds=0-23999 -sim.coverage=8
go test -tags e2e -v -timeout 0 -run Size31 -sim.seeds=0-99
```

These seeds pass with both protocol versions, and reach every fault, strategy and rare path. A seed takes about 0.15
CPU-seconds at sizes 4 to 13, and 2 at size 31. `-run Size150` takes CPU-minutes and several GB per seed.

## Random faults on real processes

```sh
TMPDIR=/dev/shm go -C bench test -tags e2e ./tail -v -timeout 0 -networks 21 -ceremonies 16 -seed 8201
```

The command needs `nft`. Add `-binary FILE -version 1` to measure another build.

Each ceremony has 31 processes, burn 0, a 1 s beacon and a lead time of 0 to 3 s. One to ten members fail for 0.2 to 20 s, around
`ceremony_start` or before the announcement. The figure is the slowest healthy member's time to key. Three runs of 336 ceremonies alternated
between 1fc052b and commit 4330c9e, each built with its own Go toolchain, with seeds 8201 to 8203. 21 networks shared one 32-core machine and kept it
about 70% busy. Every key was verified, and no healthy dealer was left out.

| All kinds, each run | 1fc052b | Version 2 | Target |
|---|---|---|---|
| p50, s | unfinished, 1.30, 1.25 | **1.65**, 1.23, 1.26 | 1.5 |
| p99, s | unfinished, 12.0, 11.2 | **4.54**, 3.46, 3.48 | 4 |
| Ceremonies past round 0 | unfinished, 26, 36 | 3, 2, 2 | |
| Steal time, CPU-seconds | 1,725, 74, 3 | 436, 3, 1 | |

**The first run misses both targets.** The host withheld CPU time, so that even a ceremony without faults took 4.1 s, and 1fc052b's run
was stopped at its time limit. The cells below give each finished run, in seconds. A kind has 36 to 61 ceremonies per run, so its p99 is its maximum.

| Fault | 1fc052b, p50 | Maximum | Version 2, p50 | Maximum |
|---|---|---|---|---|
| None | 0.6, 0.6 | 2.2, 2.0 | 0.9, 0.7, 0.6 | 4.1, 2.7, 1.4 |
| Kill and restart | 2.2, 2.3 | 4.1, 3.5 | 2.4, 2.1, 2.2 | 3.9, 2.9, 2.8 |
| Pause | 1.7, 1.4 | 12.6, 11.2 | 2.4, 1.9, 1.6 | 4.9, 3.9, 3.5 |
| Cut off | 0.7, 0.6 | 12.0, 7.4 | 0.9, 0.7, 0.5 | 4.3, 3.6, 3.1 |
| Restart on another address | 2.5, 2.4 | 3.2, 2.7 | 2.4, 2.4, 2.4 | 4.2, 2.8, 3.4 |
| The same, and the old address drops packets | 0.6, 0.6 | 5.5, 10.6 | 0.8, 0.6, 0.5 | 2.9, 3.3, 2.9 |
| Mixed | 2.2, 2.3 | 7.5, 15.1 | 2.4, 2.3, 2.3 | 4.7, 3.2, 3.5 |

A silent dealer costs about 2.3 s, and each one that returns within a hop of that wait's end prolongs it. A dealing that arrives just as the others vote
splits round 0, which adds 1 to 2 s.

### Slow disks

```sh
TMPDIR=/dev/shm go -C bench test -tags e2e ./tail -v -nodes 7 -kinds none -commit 400ms -networks 2 -ceremonies 4
```

`strace` adds 400 ms to each commit, and a 1 s beacon runs. Three alternating runs of eight ceremonies, on five cores, at commit 62f5336:

| Time to key in commit times | 1fc052b | Version 2 | Target |
|---|---|---|---|
| Median of each run | 18.0, 17.1, 17.7 | 8.4, 8.6, 8.3 | 10 |
| Maximum of each run | 20.5, 21.0, 20.3 | 9.4, 9.7, 9.4 | |

The protocol needs eight commits, or nine without lead time. With eight networks on those cores, the maximum of 48 ceremonies was **11.4** at 9222aa7.

### 150 members on one machine

```sh
TMPDIR=/dev/shm tuvara devnet --validators 150 --committee 150 --epochs 1 --burn 20ms --lead-time 4s --beacon-wait 0s
```

Four alternating runs on 32 otherwise idle cores, after one discarded run each. The burn alone takes 14.1 s, and each member uses 1.0 to 1.4 CPU-seconds beside its 3 s of burn.

| Commit | Time to key, s |
|---|---|
| Third release | 19.1, 18.8, 19.1, 19.3 |
| c3fd59e | 19.7, 20.6, 18.8, 20.0 |

## Malicious members against real processes

```sh
go test -tags e2e ./test/malicious -v -timeout 0 -parallel 2 -run AgreeOnKey -malicious.members=150 -malicious.lead=15s
```

[The test](../docs/test/testing.md#malicious-members-against-real-processes) runs 101 honest processes and 49 malicious members per case. At commit
9310985, with two cases at a time on an 8-core machine, all 51 passed in protocol version 2, with a key after 7 to 55 s. In version 1,
19 cases with malicious proposers, voters and dealers ran, and passed after 9 to 34 s.

## Floods

The first two rows have the full burn, 252.5 s in all. The others have 200 ms, about 20 s in all, which is stricter: the
attackers' full [budgets](../docs/design/transport.md#one-budget-per-validator) at the start are then a larger part of the time.

| Pattern | Time to key, s | Ratio to unflooded | CPU time without the burn, s | Peak RSS, MiB |
|---|---|---|---|---|
| `unflooded`, full burn | 264.7 | 1.00 | 2.0 | 37 |
| `mixed`, full burn | 287.0 | 1.08 | 34.2 | 81 |
| `unflooded`, on two machines | 22.4, 22.7 | 1.00 | 1.2, 1.3 | 39, 36 |
| `relayed_round_change_flood` | 38.0 | 1.68 | 1.8 | 38 |
| `signed_records` | 33.9 | 1.51 | 14.1 | 40 |
| `round_change_flood` | 34.2 | 1.51 | 14.9 | 42 |
| `inventory_request_flood` | 32.6 | 1.46 | 7.3 | 43 |
| `fetch_request_flood` | 32.5 | 1.45 | 8.0 | 46 |
| `liveness_check_flood` | 32.5 | 1.45 | 5.7 | 38 |
| `mixed` | 32.4 | 1.45 | 5.7 | 72 |
| `inventory_flood` | 32.3 | 1.45 | 6.1 | 43 |
| `repeated_frame_flood` | 32.4 | 1.43 | 6.7 | 42 |
| `duplicate_dealing_flood` | 29.9 | 1.32 | 5.5 | 76 |
| `gossip_reconnects` | 25.7 | 1.15 | 5.7 | 40 |
| `false_stamps` | 24.6 | 1.10 | 4.7 | 41 |
| `unread_records` | 24.5 | 1.09 | 4.8 | 46 |
| `duplicate_record_requests` | 23.9 | 1.07 | 4.7 | 39 |
| `reconnect_flood` | 23.9 | 1.05 | 4.0 | 37 |
| `pings` | 23.4 | 1.05 | 4.0 | 39 |
| `chunked_packed_field` | 23.4 | 1.05 | 4.0 | 57 |
| `probes_of_silent_address` | 23.3 | 1.04 | 2.9 | 43 |
| `heartbeats` | 23.3 | 1.04 | 2.1 | 38 |
| `unread_fetch_replies` | 23.2 | 1.04 | 3.0 | 39 |
| `alternating_oneof` | 22.9 | 1.03 | 2.9 | 75 |
| `invalid_signature_flood` | 23.0 | 1.02 | 1.5 | 39 |

## Lead time

40 real processes on three cores with burn 0, and no mesh before the announcement; one run each, at commit 589f34b:

```sh
cd bench && go test ./ceremony -bench . -benchtime 1x -members 40 -lead 0s -spread 10s
```

| The announcements arrive | Time to key | Dealers left out |
|---|---|---|
| At `ceremony_start` | 2.2 s | 0 |
| Evenly in the 10 s after it | 10.8 s | 0 |

A late announcement therefore costs its delay. A dealer is left out only if it stays away for longer than the
[readiness rule](../docs/design/ceremony.md#readiness) waits, which at the full burn is until the others have started their last burn,
or `dealing_window`.

## Work per member

`go test ./internal/protocol/ceremony -bench Member` runs one member's state machine with all its cryptography, without
network, disk or burn. Three runs, under the conditions of the next section, took 0.35-0.46 s at 150 members, 0.68-0.85 s at 300 and 2.8-3.5 s at 1,000.

### Single operations

In ms, from `go test -run '^$' -bench . -cpu 1 ./dkg`:

| Operation | n = 150, t = 52 | n = 1,000, t = 334 |
|---|---|---|
| Deal, with the decoding of all keys | 22 | 156 to 160 |
| Verify one dealing | 0.73 to 0.79 | 2.4 |
| Verify one complaint | 0.95 to 0.99 | 2.6 to 2.7 |

### Timing leaks

`go -C bench run ./timingleak` times 20,000 calls that use a fixed scalar or a random one, and compares the two groups with
Welch's t-test. A magnitude above 4.5 indicates a leak. In one run:

| Operation | Fixed scalar 1 | A fixed random scalar |
|---|---|---|
| Controls: gnark-crypto's point multiplication; its field arithmetic | -3,172; -125 | -253; -124 |
| Field arithmetic; hash to a scalar; share decoding | -0.5; -0.1; -2.3 | -0.6; -1.5; 0.3 |
| Public share | -0.6 | -1.1 |
| Diffie-Hellman | 0.6 | 2.0 |
| Partial signatures of one share; of six | 0.3; -0.3 | -1.5; 1.4 |

With `-tags purego` and 10,000 calls, no magnitude outside the controls exceeded 2.8.

## Mesh against go-libp2p

Commit 9da6b4d. The later sections on the mesh are from 9efe6d6, and its simulations from d2f388f.

```sh
cd bench && go run ./mesh -systems tuvara,libp2p-all -repeats 3
```

150 members share all cores, each a process with `GOMAXPROCS=1` on its own loopback IP. The systems alternate, and the
table lists each run. Time runs until the slowest member is connected to exactly its peers. CPU time and dials are summed
over all members until 4 s later.

- `cold`: no connection exists. The minimum is 11,175 dials.
- `rotation`: 50 members are replaced. The minimum is 6,225 dials.
- `restart`: all members are killed and started again, 50 of them on new addresses, which the others learn at the last
  start. Time runs from that start.

In `libp2p-all` every node dials every peer that is not yet connected. It uses go-libp2p's TCP transport with its default
security and multiplexer, without port reuse or resource limits.

| Scenario | System | Time (s) | CPU-seconds | Dials |
|---|---|---|---|---|
| cold | `tuvara` | 0.78, 0.60, 0.81 | 22, 18, 21 | 11,175 each |
| cold | `libp2p-all` | 3.94, 2.66, 4.98 | 106, 84, 108 | 22,350 |
| rotation | `tuvara` | 0.57, 0.56, 0.58 | 14, 14, 14 | 6,225 each |
| rotation | `libp2p-all` | 2.67, 1.81, 1.91 | 68, 56, 57 | 12,446 to 12,450 |
| restart | `tuvara` | **1.81**, 0.83, 0.98 | 28, 24, 27 | 18,373 to 19,378 |
| restart | `libp2p-all` | 1.90, 2.48, 2.62 | 96, 96, 96 | 39,023 to 45,138 |

The target for a restart is half of `libp2p-all`'s time. The medians' ratio is 0.40, but **the first run misses it**, at 0.95.
The cause is unknown; the machine had 244 s of steal time per 1,056 CPU-seconds. After the cold start a member has 154 goroutines and
about 4 MiB of live heap and stacks; a `libp2p-all` member has about 1,200 and 14 MiB.

### Recovery of the mesh

150 `tuvara run` processes on loopback, one run each. They hold an announcement whose ceremony has not started.

| `NAME` | Scenario | Cores | Time to a full mesh | Mesh dials |
|---|---|---|---|---|
| `AfterRestart` | One member restarts | 8 | 0.17 s | 149 by that member |
| | All restart | 8 | 1.6 s | 1.40 per pair |
| `AfterCutOff` | One member is cut off for 240 s | 3 | 1.5 s | 0.91 per second by that member |
| `AfterPartition` | 40 are separated for 240 s | 3 | 3.5 s | 0.73 per second by each of them |
| `Offline` | 6 are down for 400 s | 3 | | 1.72 per connection |

If one side restarts during a cut of 45 s, the mesh is full this long after the heal. The target is 10 s. The runs alternated on five cores.

| `NAME` | Restarted | 1fc052b | 9222aa7 |
|---|---|---|---|
| `WithRestart$` | 50 | 15.0 s | 4.7 s |
| `WithRestartOfMajority` | 134 | 15.6, 25.9, 32.4 s | 2.7, 2.2, 3.2 s |

### Mesh across regions, simulated

```sh
go test ./test/sim/meshsim -run '^$' -bench ThreeRegions -benchtime 3x
```

The production state machine runs in the three regions. New addresses take up to 3 s to arrive, and CPU
time is not simulated. Times are the worst of three seeds. Dials include those during the fault.

| Scenario, 150 members | Time (s) | Dials per new connection |
|---|---|---|
| Cold start | 0.7 | 1.00 |
| Rotation | 0.7 | 1.03 |
| Restart of one | 1.2 | 1.03 |
| The same with 49 offline | 2.4 | 2.38 |
| Restart of all at the same instant | 3.7 | 1.51 |
| Restart, starts spread over 3 s | 3.5 | 1.89 |
| Restart, starts spread over 10 s | 4.5 | 2.11 |
| Heal after 40 were separated for 4 minutes | 1.5 | 6.23 |
| Heal after 50 restarted while separated for 15 s | 2.3 | 1.41 |
| The same for 4 minutes | 1.7 | 5.06 |
| A 400 s ceremony with 6 offline | | 1.87 |
| The same with 49 | | 6.00 |

### After random faults, simulated

```sh
go test ./test/sim/meshsim -run TestMeshFormsAfterFaults -v -timeout 0 -sim.seeds=1-20000
```

At commit 9310985 all 20,000 seeds pass, in 9 CPU-minutes; 400 have 31 members and 20 have 150. Announcements and address records
each arrive up to 60 s late. After the last fault the mesh is complete within 40 s in 95% of the runs, within 120 s in all
but two, and within 160 s in those.

### Floods from 49 registered peers

```sh
go test -tags e2e ./test/connectivity -v -connectivity.duration 40s -parallel 2 -run Flooded
```

49 members of a committee of 150 flood one member with `GOMAXPROCS=1`, during its ceremony. The others are down. The table
has the last 20 s; the first 20 s, in which the attackers empty their budgets, cost at most 6.7 CPU-seconds.
[Ceremony performance](../docs/performance/ceremony.md#floods) has the effect of floods on the time to key.

| Pattern | Share of a core | Peak RSS (MiB) |
|---|---|---|
| Heartbeats | 4% | 23 |
| Mesh reconnects | 9% | 23 |
| Gossip reconnects | 11% | 27 |
| Inventory requests | 6% | 23 |
| Fetch requests | 20% | 44 |
| Fetch requests whose replies are read slowly | 10% | 61 |
| Frames of 512 KiB | 6% | 52 |
| Frames of 4 MiB | 4% | 61 |
| Frames of tiny fields, on the mesh | 11% | 35 |
| The same on gossip | 10% | 36 |
| Gossip frames without a known field | 13% | 24 |

### Handshake flood

```sh
cd bench && go run ./mesh -systems tuvara -members 12 -flood 2000 -idle 20s
```

2,000 clients without a key stall handshakes on one member, from one IP, and reconnect whenever they are closed. Over
three runs on three cores the flood costs 18% to 22% of a core, and the largest sample of live heap and stacks is 12 MiB. The
mesh still forms in 0.2 to 0.3 s, and a rotation takes 0.1 to 0.5 s.

### Under a CPU quota

```sh
go test -tags e2e ./test/connectivity -v -timeout 0 -run Overloaded -connectivity.cgroup DIRECTORY
```

40 members at burn 0 share a cgroup with a quota of 0.06 cores. All get the key, with 1.1 to 1.2 dials per pair.

| The cgroup runs on | Time to key (s) | CPU-seconds |
|---|---|---|
| One core without other work, without the quota | below 15 | 8.4, 8.2 |
| That core, with the quota | 258, 235 | 15.1, 13.7 |
| Three saturated cores, with the quota | 377, 314 | 22.0, 18.2 |

A devnet of 150 members on three cores, 2% of a core each, had its key after 88 and 98 s in two runs with a healed partition.

### Idle links

```sh
cd bench && go run ./mesh -systems tuvara -idle 60s -repeats 1
```

The heartbeats of 149 idle loopback links cost a member 0.04% of a core.

## Gossip across regions, simulated

Unless stated otherwise: commit b0ad5d5, 2,000 validators, and 10 address changes per second.

The simulator runs the production runtime with its budgets. CPU time and
bandwidth are unlimited, and a commit takes up to 10 ms. Bytes are those that a node sends, with TLS, TCP and IP headers and
acknowledgements, but without handshakes. Frames count both directions. A range covers seeds 1 to 3.

| Per node and change | Bytes | Frames | Received, p50 | p99 | Durable, worst |
|---|---|---|---|---|---|
| No faults | 436 | 2.4 | 168 ms | 403 ms | 1.5 s |
| A third of the validators forward nothing | 554-578 | 3.2-3.3 | 229-243 ms | 1.6 s | 8.4-16.8 s |

The busiest inner node of the tree has 18 frames and 4 KB per change. An idle node sends 91 bytes per second, and dials
once in 15 minutes. The idle figures on this page exclude the [reachability check](../docs/operate/monitoring.md#health-conditions), which adds a handshake per 30 s at each end,
or an estimated 170 bytes per second. With 10,000 validators a change costs 444 bytes, and p99 is 459 ms (commit 847ca2c).

| Event | Until every record is durable everywhere | Target |
|---|---|---|
| Cold start within 10 s, from the last start | 3.5 s | 30 s |
| Heal of an even split of 30 s or 3 minutes | 1.9 s | |
| 800 validators lose power and move within a minute, from the last move | 5.2 s | |
| 10 changes while 15% of the validators keep evicting links | 7.2 s | 10 s |
| The public IPs of 20 of 150 busy members change | 24.7-26.0 s | 30 s |
| 60 nodes join while 15 of 16 seeds drop packets (`-run Joiners`) | 5.7 s | |

### A member that verifies dealings

150 members are busy for 375 s, and other validators cause most of the changes.

| Validators | Frames, mean / worst | Bytes, mean | Commits, mean | Durable, worst |
|---|---|---|---|---|
| 2,000 | 341 / 449 | 13 KB | 47 | 10.3 s |
| 330 | 375 / 601 | 42 KB | 49 | 10.9 s |
| 170 | 1,371 / 10,580 | 310 KB | 52 | 18.2 s |

At 170, some members have too few idle peers to become [quiet](../docs/design/gossip.md#busy-nodes). Each change of a member's own
addresses adds a commit.

### Changed public IPs

```sh
go test -tags e2e ./test/discovery -v -run PublicIP/IPv6 -discovery.members 150 -discovery.nats 20 -discovery.burn 3ms
```

150 members share eight cores, and verify dealings at a duty cycle of 1%. 20 of them use `--advertise auto` behind NAT routers
in network namespaces, whose IPs change during the ceremony. The new records were durable everywhere after 19 s and the mesh
was complete after 22 s (IPv6, commit 9da6b4d), or after 24 and 25 s (IPv4, commit 42f5c8a); one run each. The target is 30 s.

```sh
go test -tags e2e ./test/discovery -v -run 'Router|Observe|Families|Privacy|SpareReplaces'
go test ./test/sim/gossipsim -v -run OldConnectionsSurvive
```

| Five processes in namespaces, two runs; or 16 simulated validators | Time | Target |
|---|---|---|
| A member's router moves new connections to another IP, and keeps the old ones: a working record everywhere | 18.3, 18.9 s | 60 s |
| The same, simulated, also with a lying or silent third | 18 to 37 s | 60 s |
| The same for a non-member, simulated; its checks are 4 minutes apart | 161 s | 600 s |
| The first record: behind NAT, with a seed that observes another IP, or beside a privacy address | 2.1 to 4.1 s | |
| Inbound IPv6 is blocked half a minute after the start: the address is withdrawn | 25.9, 26.0 s | |

### 2,000 processes on one machine

```sh
go test -tags e2e ./test/discovery -v -run AtScale -discovery.nodes=2000 -discovery.churn=15s
TMPDIR=/dev/shm go test -tags e2e ./test/discovery -v -run StayFlat -discovery.epochs=72
```

| Commit 49ec83a, with 150 members and one ext4 disk | Result | Target |
|---|---|---|
| Full tables after the last start | 5.7 s | 30 s |
| A change is durable and in every API, p50 / worst | 0.58 / 1.86 s | 2 s |
| PSS of a non-member, median / worst | 10.7 / 20.2 MiB | 25 MiB |
| PSS of a member, median / worst | 29.6 / 34.2 MiB | 100 MiB |

The second command runs 24 processes through 72 epochs with restarts (commit 847ca2c). Connections, descriptors and goroutines stay flat, RSS
goes from 21.3 to 22.2 MiB, and disk use grows by about 7 KiB per epoch.

### 2,000 processes on 300 machines

Start a [testnet](../docs/test/testnet.md) with `--burn 0s`, and inject faults after `watch` prints `fault window open`. `check` takes each
fault's Unix times in seconds, with `:restart` if nodes restarted, and exits with status 1 if G7 or G8 was violated.

```sh
go run ./test/discovery watch --dir network --out results --duration 215s
go run ./test/discovery check --out results --fault BEGIN-END --fault BEGIN-END:restart
```

One run at commit eeaa853, on one-core machines in three emulated regions, with 200 tables followed:

| Event | Measured until | p50 | Worst | Target |
|---|---|---|---|---|
| Cold start | all tables are full | | 16 s | 30 s |
| Address change | it is durable and in the API | 0.7 s | 1.5 s | 2 s |
| Heal after one region was cut off for 45 s | a missed record is in the API | 14.3 s | **23.3 s** | 15 s |
| Restart of all, from the last start | a missed record is in the API | 1.9 s | 16.5 s | 60 s |

The heal misses its target, for an unknown reason: this run did not record when packets passed again. The run below did, and meets it.

### 20,000 validators

```sh
go test -tags e2e ./test/discovery -v -run JoinerFetches -discovery.records 20000
```

Commit 0353aeb. One process with an empty disk fetches a full table from four seeds on loopback; three runs on a heavily loaded machine.

| Figure | Floor | Measured |
|---|---|---|
| Time until the table is durable | 1.05 s | 4.0 to 5.9 s |
| CPU time | 1.05 s: 20,000 signatures of 52 µs on an idle core | 1.8 to 2.1 s |
| Received bytes | 2.6 MB of records | 2.66 MB |
| Anonymous memory | 4 MiB of records and keys | 26 to 30 MiB |
| The same after a restart | | 23 to 25 MiB |
| Peak RSS | | 51 MiB |
| Restart with that table | | 0.3 to 0.4 s |

For a whole network, start a [testnet](../docs/test/testnet.md) with `--burn 0s`, the seeds last, and run these on each host. `tables` times the
cold start. With `--follow`, it also times the last change, as after a heal, and prints a digest of the tables. `handover` announces two
epochs, and checks each node's key and first round and each member's share. Digests and keys must be equal on all hosts.

```sh
go run ./test/discovery tables --dir network --host HOST --since UNIX_SECONDS
go run ./test/discovery handover --dir network --host HOST --start UNIX_SECONDS --ceremony-timeout 45s
```

One run had 417 processes on each of 48 eight-core machines in three emulated regions, and four seeds on four cores each. The
machines' speeds differ, and their traffic passes through tunnels that use their cores. All but the seeds advertised IPs, and ran with
`nice -n 15`, `SCHED_BATCH` and a timer slack of 5 ms. After the cold start, `tuvara testnet churn` made 10 changes per second until 6 s before the heal.

| Step | Typical machine | Worst node | Target |
|---|---|---|---|
| Cold start, from the seeds' start until a machine's last table is full | 168 s | **214 s** | 60 s |
| Time to key of 150 members | 1.9 s | 9.8 s | |
| The same in the next epoch, with a third replaced | 1.7 s | 11.6 s | |
| From that epoch's start until the check has read its round 1 from all of a machine's nodes | 2.4 s | 5.9 s | |
| Heal after one region was cut off for 37 s, until a node's last missed record is in its API | 3.6 s | 11.2 s | 15 s |

All 20,000 nodes activated both epochs with the certified key and a valid first round. All 300 shares were valid, and no dealer was left
out. After the heal, all 20,000 tables were equal. The slow members were on the slower machines, whose load reached 90%; the cause of their
delay was not recorded.

The cold start is CPU-bound, because 52 processes share each core: signatures took 56 to 63% of three profiled machines, so they alone
need about 95 s. A process used 2.8 CPU-seconds with its start, received 4.9 MB, and ended with 25 MiB of anonymous memory. A cold start with a
machine per validator is not measured. This simulates one for 4,000 validators, in which it takes about 5 s:

```sh
go test ./test/sim/gossipsim -run ColdStartCost -v -timeout 0 -gossipsim.validators 4000
```

## Go API, HTTP API and command line

```sh
cd bench && TMPDIR=/dev/shm go test ./interfaces -bench Interfaces -benchtime 100x
```

Median milliseconds of 100 calls, and of three runs, at commit 9310985; the large network's last four rows have two runs. Each run
had its own idle four-core machine for all nodes and the client. Speeds differ between machines.
The database was on tmpfs, so add one disk commit to each of the last five rows.

- Small: 4 validators, all members.
- Large: 2,000 validators with address records, 100 past epochs, and a committee of 150 of which 101 run and deal.

| Operation | Small: Go | HTTP | CLI | Large: Go | HTTP | CLI |
|---|---|---|---|---|---|---|
| Process start (`--version`) |  |  | 15 |  |  | 21 |
| Registry entry (`identity`) | 0.44 |  | 20 | 0.42 |  | 26 |
| Status | 0.02 | 0.31 | 19 | 0.17 | 0.60 | 25 |
| Health conditions | 0.02 | 0.18 |  | 0.15 | 0.63 |  |
| Readiness | <0.01 | 0.12 |  | <0.01 | 0.20 |  |
| Peers | <0.01 | 0.40 | 22 | 0.05 | 1.2 | 32 |
| One epoch (`ceremony`) | <0.01 | 0.34 | 18 | 0.07 | 1.5 | 29 |
| List of up to 32 epochs | <0.01 | 0.27 |  | 0.10 | 0.83 |  |
| Checks (`doctor`), reachability cached | 0.04 | 0.29 | 19 | 0.31 | 0.91 | 27 |
| Address table | <0.01 | 0.26 |  | 0.23 | 9.7 |  |
| Registry | <0.01 | 0.25 |  | 0.02 | 9.6 |  |
| Certificate | <0.01 | 0.44 |  | <0.01 | 2.1 |  |
| Evidence (none) | <0.01 | 0.25 |  | <0.01 | 0.26 |  |
| Transcript | <0.01 | 0.85 |  | 0.62 | 37 |  |
| Latest round | 0.01 | 0.25 |  | 0.05 | 0.31 |  |
| An epoch's newest round | <0.01 | 0.21 |  | <0.01 | 0.23 |  |
| An epoch's beacon health | <0.01 | 0.26 |  | <0.01 | 0.30 |  |
| Partial signature | 1.8 | 2.7 |  | 2.2 | 2.8 |  |
| Verify a certificate | 0.21 |  | 18 | 8.2 |  | 57 |
| Supply a certificate that the node holds | 0.30 | 0.89 |  | 7.9 | 11 |  |
| Release a round to a member | 0.02 | 0.21 |  | 0.09 | 0.58 |  |
| Announce an epoch | 0.54 | 2.5 |  | 4.2 | 4.6 |  |
| Cancel an epoch | 0.64 | 2.2 |  | 0.39 | 1.6 |  |
| Replace the registry | 0.03 | 0.36 |  | 3.3 | 22 |  |
| Force the registry | 0.03 | 0.33 |  | 3.6 | 21 |  |
| Publish addresses | 0.11 | 0.39 |  | 0.11 | 0.51 |  |

HTTP times include the Go client's JSON encoding and decoding. A command's time is mostly process start; `verify` also
parses the whole network file.

Commit 1fc052b ran alternately on the same machines, and the median ratio to its times is 1.01. Three Go calls take over twice as long in the
large network: announcing (0.94 to 4.2 ms), cancelling (0.18 to 0.39 ms) and reading one epoch (0.02 to 0.07 ms).

## Storage

Commit 224173e.

```sh
TMPDIR=/mount/of/loop0 go test ./internal/system/store -run '^$' -bench Commit -benchtime 50x -count 3 -store.device loop0
```

Write requests, flushes included, that one database commit sends to ext4 on a loop device; medians of three runs.
The database holds 2,000 address records. On a disk that is limited to 20 operations per second, each request takes 50 ms.

| Records in the commit | Requests | KiB written |
|---|---|---|
| 1 of 140 bytes | 7.9 | 28 |
| 10 of 140 bytes, scattered keys | 17.4 | 68 |
| 30 of 160 bytes, scattered keys | 22.0 | 131 |
| 30 of 160 bytes, ascending keys | 8.9 | 56 |
| 3 of 10,000 bytes, scattered keys | 10.5 | 150 |

## Four cores per member, full burn

A first epoch without a beacon: 150 members, each on its own AMD EPYC virtual machine, in three regions with 1% packet loss between them. "Release" is commit 1fc052b
and "now" is 2041863; their runs alternated. In the second scenario 49 members are stopped as soon as they hold half of the reports.

A member's **excess** is its time to key minus its **floor**: 93.75 s of burn per core, plus its machine's steal time. No key exists before a quorum has burned,
so a floor below the `q`-th lowest is raised to it. A **bare burn** is the same work without a node: `go -C bench run ./floor -workers 4`.

| Scenario | Version | Time to key, s | Median excess, s | Worst excess, s |
|---|---|---|---|---|
| A bare burn on all machines, one run | | 98.3 | 1.8 | 2.6 |
| Nobody faulty | Release | 100.7, 102.4, 100.1 | 4.1, 4.1, 4.1 | 4.4, 5.1, 4.8 |
| | Now | 99.0, 102.1, 99.7 | 2.8, 2.8, 2.7 | 3.1, **4.4**, 3.9 |
| 49 stopped | Release | 100.3, 102.5, 101.0 | 4.8, 6.3, 5.2 | 4.8, 6.6, 5.3 |
| | Now | 98.7, 99.1, 100.6 | 3.7, 3.4, 3.6 | 3.9, 3.5, 3.7 |

The target is 1.5 s above the bare burn. The worst member is 0.5 to 1.8 s above the worst bare burn, and 1.3 to 2.6 s above the median one.
The median member finishes its burns within 0.3 s of the median bare burn. Without faults the slowest member is a machine that is still
burning when the others have the key. A member's node uses 1.5 CPU-seconds beside its 375 s of burn.

![Each member's phases with 49 members stopped](reports/four-cores.svg)

### Power loss during the burn

The delay beyond a downtime of 3.3 s, against an undisturbed member of the same ceremony. The target is one burn plus 1.5 s, so 4 s.

| Two members' delays, s | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Release | 3.0, 3.0 | 2.4, 2.5 | 3.0, 3.1 |
| Commit 784c05a | 0.8, 3.3 | 1.5, 1.5 | 1.9, 2.0 |

The versions ran at the same time, and swapped machines after each run. Only these three four-core members burned. The other 147 shared one
machine, 160 ms away, so a restarted member was not needed for the key.

## A member's restart and replies

`bench/member`, on one core.

| At 1,000 members, seconds | 0d262b3 | 510651f |
|---|---|---|
| `-restart vote`, with an empty page cache: until the API replies | 0.31, 0.32, 0.40 | 0.15, 0.15, 0.18 |
| The same, until the key | 4.37, 4.50, 4.63 | 3.70, 3.36, 3.24 |
| `-poll`: the slowest reply of status, health or metrics | 0.73, 0.43, 1.08 | 0.83, 0.38, 0.66 |

At 13ff459 the slowest reply of three runs took 0.43 s, with `-burn 10ms` 0.46 s, and in the first 40 s of the default burn 0.27 s.

## Figures of protocol version 2 that left the manual

- **Random faults,** at 4330c9e: a p50 of 1.65, 1.23 and 1.26 s, and a p99 of 4.54, 3.46 and 3.48 s. With `-nodes 7 -kinds none -commit 400ms`, the median ceremony took 8.3 to 8.6 commit times, and the worst
  under load 11.4, against a target of 10. That was not measured again.
- **Floods,** at 9310985, one run each. With the burn of 2.5 s, `mixed` took 287.0 s instead of 264.7, with 81 MiB. With 200 ms, the worst of 22 single patterns took 38.0 s instead of 22.5, with 14.9 CPU-seconds and 76 MiB.
  Neither was measured again.
