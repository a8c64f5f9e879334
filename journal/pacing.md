# Pacing

A member burns 375 CPU-seconds per ceremony, possibly on the one core that also serves heartbeats and a chain node. The burn must not
delay those, and must still finish beside a chain node that never idles.

## Four designs

`bench/pacing` at commit 3e875ff on a quiet AMD EPYC virtual machine: 150 jobs of 50 ms, 100 heartbeats a second, medians of three.

| Design | Heartbeat p99 alone / bursty / saturating | Bursty co-tenant's job (205 ms without a burn) | Wall time per burn, alone / saturating |
|---|---|---|---|
| One goroutine per job | 2,945 / 3,306 / 4,324 ms | 402 ms | 1.007 / 2.03 |
| One worker goroutine | 47 / 51 / 52 ms | 403 ms | 1.012 / 2.03 |
| Idle-priority thread | 0.8 / 89 / 799 ms | 205 ms | 1.022 / timeout |
| Idle-priority child process | 0.8 / 3.2 / 4.7 ms | 205 ms | 1.032 / 2.12 |

The child process won. The thread stalls the node only when it is starved, as expected if the garbage collector waits for it; I did not
trace that. The thread variant has no escalation, so its timeout is not an argument against threads; its stalls are. Most of the
child's 3.2% is heartbeats, which cost 2.6% with no burn at all. The first two designs look cheaper because they answer in batches.

## Overhead against a bare burn

With 5 heartbeats a second the child took 1.011 times the burn and a plain worker 1.007. Four burns of 2.5 s without heartbeats, median of five,
on a shared machine where only CPU time was usable:

| Variant | CPU time per burn | Voluntary context switches |
|---|---|---|
| Bare burn in a Go program | 1.0034 | 1,525 |
| Child, 100 ms slices | 1.0046 | 2,221 |
| Plus 500 ms timer slack in the child | 1.0032 | 996 |
| Plus 250 ms slices (chosen) | 1.0020 | 502 |

Go's monitor thread wakes 100 times a second while any goroutine runs. Timer slack suppresses that without touching runtime internals.
One slice per job cost 1.04 to 1.13 in two runs under load, where an escalation discards the unfinished slice.

## Wrong guesses

- The first runs showed idle priority 10% slower than one worker. The machine was shared, and other processes took the core first; on a
  quiet machine the gap was 1 to 2%. The benchmark now also reports CPU time.
- Idle priority does not protect a chain node in another systemd slice: its 200 ms job took about 430 ms there, and 216 ms in a slice shared
  with the node and with `DisableControllers=cpu`. Hence `validator.slice`.
- A test that the child takes over before package `os` is initialized failed inside package `burner`, because the test's own imports delay
  that package. It belongs in the importing package.

## Choices made without a measurement

- The parent requests slices. One loop then gives the duty cycle, cancellation and escalation within a job, and a paused node stops burning.
- Escalation replaces the child, because an unprivileged thread cannot leave `SCHED_IDLE`. The old child is reaped in the background: it needs
  CPU time to exit.
- Escalation ends after two minutes. Otherwise one load spike would halve the chain node's share for the rest of the ceremony. Under
  constant saturation each retry loses one 5 s window, about 4%.

## Quotas and other cgroups

The docs said that one container needs no setting. Under a CPU quota that was wrong: the idle-priority burn finds a free core, uses up
the quota, and the kernel then throttles the chain node with it. Between cgroups the priority has no effect at all. The tests missed
both because every trial ran in one cgroup without a quota. Each mechanism acts in only one of the two placements, so the rows are its
own gain (median time of the 200 ms job, three alternating runs on a quiet machine):

| Placement | 847ca2c | Mechanism | With it | Its cost |
|---|---|---|---|---|
| One core, two cgroups | 401 ms | the child pauses after repeated preemptions | 220 to 221 ms | wall time per burn 1.38 to 1.40, from 1.26 |
| Quota of one CPU on six cores, one worker | 376 to 382 ms | token bucket over the group's usage | 220 to 223 ms | 2.5 to 3.8% without a co-tenant |

Rejected without a trial: `sched_yield` moves only the thread within its group; `cpu.idle` or a low weight on the node's cgroup would starve
votes and heartbeats too; a sub-cgroup for the children needs delegation and still competes with the parent's weight.

A pause ends early when `/proc/loadavg` shows a free core. That makes steal time and the node's own bursts harmless, but a process pinned to
part of a busy machine never sees it. With a fixed 80 ms pause, one of three such runs lost 1.5% without any co-tenant; hence the short first
pause. Counting only the 250 µs quanta, and not the clock reads between them, cost 0.6%; the child now reads one clock across the request.

A request is now a whole burn instead of 250 ms, and the parent samples the child's CPU clock for the speed. CPU time per burn fell from
1.002 to 1.001, about 0.4 s of a ceremony.

## Idle-priority children stalled other programs

The suspicion was that a starting idle-priority child of a dynamically linked binary blocks other programs in `mmap`. A devnet on two saturated
cores did not show it (worst start of `/bin/true` on another core: 32 ms). A loop did: 100 parents start and end children on two cores beside
8 spinning processes, for 12 s.

| Child | Worst start of `/bin/true` |
|---|---|
| Normal priority | 99 ms |
| Idle from its start, ended by SIGKILL | 528, 694 and 7 ms |
| The same, statically linked | 10 ms |
| Idle only after it has loaded, ended by SIGKILL | 1,475 ms |
| Idle after it has loaded; the idle thread exits first (chosen) | 25, 72 and 25 ms |

My first fix was the fourth row, and it was useless: the last thread of a killed process unmaps the libraries, and the starved thread is always
last. The lock was not traced; the static binary's result points to the one on a shared library's mappings. The reported 22 s were not reached.

**Cost: a slow exit on saturated cores.** `Close` waits until the idle thread has run. Beside 1, 4, 16 and 40 spinning processes on one core, a node exited
with 0 after 0.3, 0.8, 12.5 and 38.8 s from SIGTERM. It has released its ports and data directory before that wait. Exiting sooner would kill the child, which is the fourth row.

## Pauses that nobody needed

Under a flood the node's own bursts looked like a co-tenant, and a pinned member took 64 s for 20 s of burn, with its core idle for half of that. The
child now subtracts the node's CPU time from a preemption. On separate one-core machines the core was idle for 0.9 to 2.7 s of a ceremony, against at
most 0.4 s under a bare burn; the pause's poll interval, which grew by half, now grows by an eighth.

After these changes and a shorter first pause, a bursty job in another cgroup takes 250-251 ms, against 220-221 ms at 149d8b8 and a target of 230 ms.

## Finding the co-tenant's regression

`bench/pacing -placement core-across-cgroups -co-tenants bursty`, five builds side by side on a core each, median (worst) of three trials:

| Commit | 200 ms job | Wall time per burn |
|---|---|---|
| 149d8b8 | 226 (227) ms | 1.43 |
| ee86ec1, the short first pause | 294 (297) ms | 1.31 |
| ae570cc | 252 (254) ms | 1.31 |
| 1fc052b | 251 (251) ms | 1.31 |
| **Pause until the own cores' idle time advances** | 209 (210) ms | 1.29 |

ee86ec1 caused it. Every timer trades the job's time against the burn's, because a pinned burn can learn that its core is still
busy only by taking it. `/proc/stat` has each core's idle time in steps of 10 ms, which answers that without running. Both figures improved, and
one of the two pause lengths is gone. Background work uses the same reading.

## Escalations that gained nothing

With 100 s of burn and a timeout of 210 s, one half-second window at speed 0.9 projected a late finish. But normal priority wins
time only from threads that never sleep. With one worker per core and an idle speed `s`, the most it can reach is `1 / (2 - s)`: 1% more at
0.9, 10% at 0.7 and 33% at 0.5. The pacer now requires 25%.

I expected that rule to be enough. The test on real processes then escalated two of four members under `--cpu-limit 0.4`, whose
first window had speeds of 0.29 and 0.32. A moderate gain now needs two consecutive windows.

The test failed again, with a first window of 0.08, and the cause was no noise. Starting a child took 289 ms on average and up to 504 ms, in 1fc052b
too. The Go scheduler sleeps for 3 µs before it steals a goroutine, and the child's timer slack of 500 ms applies to that sleep. I inferred that from
the upper limit and did not trace it. With one `Gosched` that avoids the steal, a start takes 1.1 ms.

## Idle cores on machines with steal time

In [a run with 178.5 s of burn](time-after-the-redesign.md#threshold-dealers-with-the-full-burn), the cores of ordinary members were idle for 0.1 to 5 s while burns remained, and one for 23 s.
A packet whose handling meets steal time looks like a co-tenant's time slice. Each such pause then slept until `/proc/stat` showed idle time, which takes 10 to 20 ms.

The first idea was to classify better, by the thread's run-queue delay. But the kernel counts that on the run queue's clock, which includes steal time, so a stolen
preemption inflates it as well (by reasoning; this machine has no steal time). The chosen rule makes a wrong classification cheap instead. An idle-priority thread that wakes preempts nobody, so
the pause is a loop of short sleeps that ends when they are no longer followed by a wait in the run queue. The thread is runnable for nearly the whole pause. Steal time
inside a probe costs one more probe, during which the core was not idle.

The new co-tenant `short` reproduces the fault without a hypervisor: 1 ms of work every 20 ms on average, so the least wall time per burn is 1.05.
`bench/pacing -designs idle-child -burn 2.5s -jobs 2 -heartbeat 200ms`, side by side on a core each, median (worst) of three:

| A pause ends after | Wall time per burn, beside `short` | 200 ms job in another cgroup, ms |
|---|---|---|
| Idle time in `/proc/stat`, as before | 1.30 to 1.37 (1.38) | 206 (206) |
| One probe of 20 µs without delay (one run) | | 368 |
| 8 probes of 20 µs | 1.06 (1.06) | 209 (222) |
| **4 probes of 80 µs** | 1.06 (1.07) | 206 (207) |

I expected one probe to suffice, as it did in a C program. In the child a fifth of the probes ran at once on a busy core, probably because they met the end of a time slice.
