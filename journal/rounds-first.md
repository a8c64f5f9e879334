# Rounds before dealings on one core

## Problem

During a ceremony of 1,000, rounds took 2.2 s at p99. `bench/member -members 1000 -block-interval 100ms` reproduces that without a network: scripted peers answer
a member's partial signature at once, so the delay is the time inside that member. It was 5 ms when idle, and up to 1.2 s in the ceremony.

A round passes about ten goroutines: the API, the signature, a writer, a reader, the verification, the sync and the event stream. With one processor:

1. A thousand readers were runnable, and each checked a dealing. Go's run queue is FIFO, so each step waited for all of them.
2. A partial signature also waited behind the dealing on its own connection.
3. Go polls the network only when nothing is runnable, or every 10 ms, and preempts after 10 to 20 ms. A trace without the first two causes showed slices of up to 21 ms from the
   batch check, the dealing, the agreement's steps and the commit, and 13 ms from the garbage collector. A blocking commit held the processor for up to 36 ms.

The disk was no cause: rounds have their own file and sync. No lock of the ceremony appeared in a round's path.

## Options

Three alternating runs each on a busy machine, before dealings moved by request. Milliseconds for the 27 to 39 received rounds of a ceremony, and the worst of the 3 to 6 that the member collects.

| Ceremony's frames | Processors | p50 | p90 | Maximum | Collected, maximum |
|---|---|---|---|---|---|
| On each reader, as before | 1 | 43 to 69 | 256 to 691 | 536 to 982 | 189 to 717 |
| One goroutine; it and the checks yield every 1 ms | 1 | 35 to 57 | 84 to 137 | 222 to 281 | 121 to 203 |
| On each reader | 4 | 12 to 16 | 39 to 98 | 203 to 399 | 121 to 282 |
| One goroutine | 2 | 27 to 34 | 72 to 103 | 180 to 399 | 136 to 200 |
| **One goroutine** | **4** | 14 to 22 | 50 to 64 | 139 to 213 | 135 to 152 |
| One goroutine, and yields | 4 | 14 to 22 | 49 to 107 | 183 to 397 | 132 to 194 |

After dealings moved by request and the writers were shared, at commit ccced68:

| | p50 | p90 | Maximum | Collected, maximum | The handover's CPU-seconds |
|---|---|---|---|---|---|
| On each reader, 1 processor | 32 to 48 | 93 to 136 | 101 to 178 | 102 to 193 | 3.64, 4.11, 3.84 |
| One goroutine, 4 processors | 12 to 15 | 36 to 45 | 59 to 77 | 107 to 120 | 3.93, 4.27, 3.87 |

The time to key was 0 to 0.25 s longer.

## Wrong guess

I built the cooperative design first, because a thread with a low priority stalls the garbage collector ([pacing](pacing.md)). `runtime.Gosched` does not poll the network, so
long work parked itself on a pipe that was already readable: `bench/member/yield.patch`. It works, but only where a loop calls it, and the database and the garbage collector have
no such call. More processors than cores need no call: every thread has the normal priority, and the kernel prefers the one that has just woken. With them the yields gained nothing.

## Costs

- Spare processors wake more threads. An idle member of 150 used 5.3 and 6.2 ms per round instead of 4.9 and 5.4, in two pairs of runs side by side. At a round every 400 ms that takes
  about 0.15% from a burn.
- A peer can queue 16 frames or 128 KiB before its budget is charged for handling them. Peers take turns, so that delays another peer by one frame each.
- A collector still shares the core equally with the ceremony's threads, so its 35 ms become about 100. Each region has three, and the first one counts.
- Under a CPU quota, and in a program that embeds a node, the processors stay as they are.
