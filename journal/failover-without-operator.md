# Failover without an operator

## Problem

At 32be1b4 only one data directory of a validator held the **voting right**. Only a release by the running holder, a loopback address or the
operator moved it. Four scripts with real processes at committee 4 each ended without a key: two pods moved to empty volumes; a machine in standby
took over after a power loss; a stray process ran for 10 s; a spare started during a ceremony. In the last two the validator's own node never stopped.
A new process displaced it, received the right, and was deleted or could not vote.

The right existed because `f+1` aborts certified a failure, so one duplicate could complete both certificates. Failure now takes a majority.

## What the deleted mechanism cost and gained

| Part | Gain | Cost |
|---|---|---|
| The right and its release, an HMAC sent as a probe challenge | No two directories voted, even in a ceremony that was announced on both sides of a partition | 384 lines. Every unattended failover lost the vote for good. |
| Marks in `version % 4096`, and the override of a fail-back | A returning holder kept its votes | 88 lines. Address changes could wrap into another mark. |
| Dates on the peers' clocks | A slow clock could not backdate a takeover | 72 lines, and a restart could lose a running ceremony |
| Counting new directories, `spare` and `.unused` | Spares that met only each other did not vote | About 250 lines. A new network of under 17 nodes with copied keys got no key. |
| Inconclusive rounds | No takeover during a DNS outage | Two minutes more when the active process had stopped too |

Product lines: `standby` went from 1,370 to 1,096, `gossip` from 4,209 to about 4,040, and `keyfile` lost 34. `gossipservice` gained about 55, for the migration. The aim of
a few hundred lines holds only for the decisions: 543 for the machine and its rules. The rest is the probe rounds, which reachability checks share, the proofs, the history and the own record.
`Detector` has six states and 12 fields instead of 30 fields, and one sign of another process instead of three.

What is lost: a validator can now sign twice if a ceremony is announced on both sides of a partition, or if a takeover happens on a slow clock. It then counts against `f`.

## Measurements

Four processes on private addresses in a network namespace, 32be1b4 and this change alternately, three runs each.

| Seconds until the new process is active and its address known | 32be1b4 | Now |
|---|---|---|
| Empty disk; the old port refuses connections | 0.2, 0.2, 0.2, without a vote | 0.2, 0.2, 0.2 |
| Empty disk; packets to the old machine are dropped | 0.2, 0.2, 0.2, without a vote | 9.7, 9.7, 9.7 |
| From standby, after a power loss | 19.2, 18.9, 18.7, without a vote | 21.4, 22.4, 17.9 |

The 9.5 s are the price of not disturbing a running process: one probe must time out. In the simulator, with three regions, seven kinds of failure
and six kinds of reachability, the slowest takeover took 23.9 s.

Gossip itself is unchanged within the noise, simulated at 500 validators: 91.2 and 91.1 bytes per second when idle. A cold start filled all tables in 2.3 to 3.9 s before and 2.7 to 3.0 s now, over five seeds.

With one machine of a pair on 32be1b4, and peers of either release, exactly one process stayed active, and the upgraded one took over within 7.5 s and completed
a quorum. But a second process of 32be1b4 still displaces an upgraded one that is not voting, and nobody releases a right to it. So the spare is upgraded first.

## Decisions

**The status is signed apart from the proof.** A peer of 32be1b4 decodes and encodes a proof, and so drops new fields. Under one signature it would have invalidated
every proof. Without a status, the higher record decides.

**A peer also relays when the requester itself answered.** Before, a reachable process could never see one that nobody dials, so only the unreachable one could yield.
With an order that both compute, either must be able to. Relaying in parallel with the dial would save 8 s for a process that nobody can dial, but the reply would not say who answers at the addresses.

**A placeholder record of version 1.** A new directory used to sign the clock's version and withhold it. That would hide the running process's record on this disk, and spread at
the next start. Signing nothing before the lookup would leave a node without peers with no address in its API. Publishing version 1 at once needs no withholding, and lets any earlier record win. But two
directories that both take themselves for the first would tie by hash, and neither version would date a takeover. Neither alternative was built.

**One peer's answer ends the lookup.** Waiting for three, or for a second, would delay every cold start, and silence proves nothing. The ceremony's sync with a quorum carries the safety.

**A period ends at the other directory's takeover,** whose time is its record's version, not when this one learns of it. Otherwise a machine that boots late would vote in the ceremonies of its successor.
A copy of the directory counts its versions up by one, so that reading would have erased the original's whole period. A version within 1,000 of the own one therefore ends the period now.

**A new directory is active from before its first probe,** if no other process answers. Otherwise the timeout of that probe would cost it a ceremony.

**Two rules beyond "voter, higher record, random ID".** A failed disk loses first, or a voter with a stalled disk would take the role back from its replacement. And between equal records,
the process that peers reach stays, or a stray copy would displace the original half of the time. For the same reason, a process in standby does not replace a lagging voter.

## Wrong guesses

- "The order of two active processes keeps the voter active." A voter that had entered standby, because its disk stalled or its announcement was late, stayed there
  beside a spare that could not vote. The [independent check](promise-check.md) found it. A waiting voter now replaces a process that does not vote.
- "If the addresses lead to the waiting process, it should take over." A confirmed successor with `auto` and no record yet was replaced after 10 s, because the old record led to the old machine.
  The rule now applies only to the rival's own record. It also requires that the waiting process keeps up, or a shared name and a lagging chain node would alternate the roles for ever.
- "Without a status, the contested process yields." In one of five seeds, a voter whose peers had all restarted yielded to a bare handshake. A voter now signs a higher record.
- Waiting 1 s for all three rendezvous peers: in a partition one of them never answers, and a new directory needed two rounds, 22 to 24 s. Two linked ones now suffice.
- The simulator's first promise was that a directory which has been in standby never votes for that time. In 1 of 701 seeds it lost power before that was synced. It is then like any
  machine that was off during a failover: active until the higher record arrives. The promise now starts with the sync, and holds for 2,501 seeds.
- Two tests on real processes cut the old machine off from the validators, but not from the spare. The spare reached it, and rightly waited.

## A new directory behind a path that drops large packets

The health scenario `stalled-links` failed in 8 of 10 runs, and had passed the CI once by chance. Such a directory gets no answer to its probes for a rival, so it stays undecided, and a node in
standby checked no address. It showed only a pending condition, for ever. An undecided directory now checks its addresses too. My first fix counted only checks without any answer, because the
addresses may be the predecessor's; that still failed 2 of 10 runs. With every check counted, 16 of 16 runs raise the condition after 30 to 42 s. A directory whose peers answer
takes over before a second check ends.
