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
