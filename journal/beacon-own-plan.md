# The chain says where an epoch ends

## Problem

The beacon inferred three facts from its peers: that no epoch was missing from its plan, that no higher round existed anywhere, and
which period the others used. None is decidable. `protocol/beacon` had grown from 2,384 to 4,357 lines, an absent round had 11
explanations, and the entries `bugs/ends-*`, `bugs/rounds-*` and `bugs/storage-2-*` each add a vote count whose boundary became the next bug.
The inference prevented nothing harmful: a round after an epoch's end has one value, and is signed only when it is due.

## Decision

A member signs up to the end in its own plan. A node serves a round after its own sync. 404 and 503 describe the node, not the network.

| Deleted | Lines | Gain | Cost |
|---|---|---|---|
| Confirmation of an end by `f+1` members (`ends.go`) | 393 | A returning member signs missed rounds without any peer's word. No confirmed end can be wrong (`ends-6`). No dials to later committees. | `t` members that skipped an epoch extend its predecessor, up to the next epoch that they know. A node with such a gap asks for rounds that never existed, and replies 503 for them. |
| Succession statements (`succession.go`) | 327 | No peer can stop a signer. No wait of 3 s after a start, a pause or an isolation. `2n(n-1)` fewer frames per epoch. | `t` members whose chain nodes are down extend the epoch also when they are connected to informed peers. Before, only in a partition (`retention-1`). |
| Bounds on an unscheduled end (`unscheduled_end.go`) | 98 | No permanent 503 (`rounds-9`). | A node that missed the last rounds before a chain-paced successor replies 404 until a comparison brings them. |
| Serving on peers' syncs (most of `durability.go`) | 115 | A served round is on this disk, whatever the peers state. `storage-2` is gone. | A node with a stalled disk serves no new round. Before, it served them 1 s late. A request first waited its whole 10 s for that disk, and now gets 503 after 2 s. |
| Recovery after a start (`recovery.go`) | 98 | One deadline replaces two tallies per epoch. | After the catch-up, a node that was restored from an old disk can reply 404 for a round that its first peers lack. |
| Peers' periods in the signer, and "ended on peers" for the latest round | 45 | Nothing below `operator` reads health reports. | A member with a wrong version 1 period signs by it, and counts among the `f`. A replaying node serves its own active epoch as the latest. |
| Branches for wire versions 2 and 3 | 25 | | All validators must run the fourth release first. |

`spec/ends.pml` now states these promises, and `succession.pml` and `insertion.pml` went with their mechanisms. My first version had three
honest members, and exceeded 34 million states. Two suffice, because one honest signature completes a round when the malicious ones have signed.

## What stops a clock

A chain-paced successor has no start time, so its verified round stops the predecessor at the highest round. The node uses the round at once,
and not the plan, which a stalled disk delays. If a clock-paced epoch lies between the two and has no round, it may never have been active, so
the first epoch stops too. I expected that rule to keep `ends-13`, in which one committee is halted across both handovers. It does not: the
chain-paced epoch has no round either, and the returning members sign up to the scheduled end.

## Catching up after a start

| Option | Verdict |
|---|---|
| Count peers' statements of their highest rounds | That is the deleted mechanism. |
| Wait for a reply to the first comparison | A peer replies only with a higher round, and the fourth release has no other reply. |
| Per epoch, from its first comparison | Every new epoch would reply 503 in a healthy network. |
| **2 s after the first gossip link, or the first release** | Chosen. A request waits for it, so a client of a connected node gets 200 or 404 as before. |

A clock-paced round in the future stays 404 meanwhile, because the own clock decides that.

## One release mark

`marks` holds three numbers: the node signs up to `released`, requests up to `due`, and accepts up to `accepted`. The chain node raises the first
two. A `ticker` sets all three, and holds the `ConfirmedClock`. One number was not enough: the own clock may make a round due that the peers'
clocks do not confirm yet, and no round may be served before its time. Signing, relaying, verifying and serving no longer ask for the pacing.

The request timers still ask whether a ticker exists, in the places where a schedule is knowledge: one current round instead of 64, one backoff for a
stalled schedule, backfill above the highest round, and no comparison of highest rounds while the epoch is active.

I tried the chain's timers for both pacings: 64 current rounds, its bursts, and its limit for a mistaken release. Three tests failed. A peer could
have 127 old rounds signed instead of 64, members under a CPU quota missed the 10 s of G9, and in one of 150 seeds a round stayed missing.
So those differences stay.

## Random scenarios

Two of 2,500 clock-paced seeds failed, and none of 2,500 chain-paced ones. In seed 923, most members' clocks had been two hours ahead, and two nodes held
rounds after the epoch's end that became due only later. Nobody asked for them, and the comparisons had backed off to one link in 5 minutes. A holder
now pushes such a round when it is due. Seed 1544 was an error of the checker; see `replaced-tests/beacon.md`.

## The fourth release as a peer

It needs no beacon frame that went. Without statements it signs the active epoch after its own wait of 3 s. It needs the health reports, because it
counts no clock of a version 1 member without one. Until it upgrades, such a node keeps its 503 for rounds after an end that it learned late, does not
help to sign that epoch's missed rounds, and serves nothing while its disk stalls. Its obsolete frames cost only their reception.
