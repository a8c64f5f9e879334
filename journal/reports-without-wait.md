# Version 3 does not wait for reports

## Problem

The logs of [the runs after the redesign](time-after-the-redesign.md) show where members waited. Seconds from the start, without a burn:

| Members | First agreement | `q`-th report | Last member has verified | Median prevote of stage 2 | Median key |
|---|---|---|---|---|---|
| 150, three runs | 1.28, 1.14, 0.96 | 1.29, 1.15, 0.97 | 1.85, 1.55, 1.54 | 1.93, 1.70, 1.62 | 2.32, 2.17, 2.02 |
| 512, first handover | 2.10 | Before 3.5 | 8.58 | 3.01 | 4.08 |

After the `q`-th report a member awaited the others for a hop, and until 2 s after the `q`-th dealing. At 150 that ended with the slowest member, and three steps followed. At 512 it was
always used up, and still missed the slowest tenth. The wait only decides whether a cheater is listed as disqualified: its victim recovers its share either way, and the evidence is the same. A cheater that wants
to stay qualified selects an offline victim.

Two other waits turned out not to be coordination:

- **150 members with 49 stopped, 7.1 s.** That run was at 3127eeac, before the fetch of a quorum's last votes and before members followed `f+1` prevotes. The simulator showed 2.9 s before today's changes.
- **A restart of all at 512, 19 s.** The awaited dealers were the eight members of one machine with 60% steal time. They loaded the ceremony up to 12.6 s after their start, and had their own keys 5 to 8 s after
  the others. Omitting their dealings would have helped the median, and not the slowest member.

## Changes

1. **The prevote of round 0 leaves in one frame with the own report,** and `q` reports make a member ready at once. That is six all-to-all steps instead of seven. `spec/values.pml` already had this vote, for the case
   that a quorum needs every running member. That rule and its scan are deleted.
   - The round's timeout still starts only with `q` reports. The deleted rule started it with the vote. In general, malicious members could then vote without reporting, and fail rounds while slower honest members burn.
   - A member with fewer than eight long burns per worker still waits. Its last burns run concurrently, so screening cannot put a complaint ahead of the report.
2. **The empty value is known from the start.** A lagging member asked up to 64 voters for it.
3. **With `f+1` prevotes that omit a dealer, its silence counts from its last frame,** not from the member's own liveness check. Slow members sent that check up to 1.8 s after the others, and with `f` stopped the quorum needs them.
   The first `f+1` voters still wait the whole timeout after their checks, and a check always gets a hop.

## Results

`TestMeasureLoad`, seeds 0 to 2. Seconds to the median and the last key.

| Members | Scenario | Before | Changes 1 and 2 | With change 3 |
|---|---|---|---|---|
| 150 | `packet_loss` | 1.3 / 1.4, 1.3 / 1.4, 1.3 / 1.3 | | 1.0 / 1.1, 1.1 / 1.1, 1.1 / 1.1 |
| 150 | `packet_loss_stop` | 2.8 / 2.9, 2.8 / 2.9, 2.9 / 3.0 | | 2.1 / 2.3, 1.9 / 2.0, 1.9 / 2.1 |
| 256 | `steal` | 3.2 / 3.9, 3.2 / 3.9, 3.0 / 3.4 | 1.9 / 3.6, 1.9 / 4.0, 1.9 / 3.5 | |
| 256 | `steal_stop` | 4.5 / 4.7, 5.8 / 5.9, 4.7 / 5.0 | 4.3 / 4.4, 5.7 / 5.8, 4.0 / 4.5 | 4.3 / 4.4, 4.8 / 4.9, 4.0 / 4.5 |

Changes 1 and 2 took the mean member's fetch requests from about 40 to 3. Change 3 acts only if a dealing is lost with its dealer, as in the second seed. With steal time and no fault, the
last member's own CPU decides, so only the median gains.

On separate machines, with that day's changes to the dissemination and the mathematics too:

| Members | Fault | Median seconds from the own verification to the key: before | After |
|---|---|---|---|
| 150 | None | 1.04, 1.03, 1.06 | 0.39, 0.37 |
| 512 | None | 1.98 to 2.05 | 0.81, 0.97 |

With a third stopped, the key came 2.0 and 1.4 s after the slowest member's verification at 512, instead of 3.3 s, and 1.9 s after it at 1,000. The others are idle
meanwhile: the quorum needs that member's report, and then every member in each of two more steps.

With a burn of 8.5 s, 512 simulated members of which `f` crash with their reports have a delay of 0.45 s instead of 1.1. Solana's seats with threshold dealers have 0.3 s, 0.85 to 1.05 s with the
heaviest third down, and 11.1 s with split rounds and two lost lotteries per stage. The search's attack on 512 members was not repeated. The search ran 1,600 plans at 19 members, over all weight profiles, and violated no check:

| Burn | Dealers | Lotteries lost | Worst delay |
|---|---|---|---|
| 8.5 s | All | Two per stage | 11.1 s |
| 8.5 s | Threshold | Two per stage | 19.2 s: a candidate's clock is an hour behind beside `f` stopped members, [as before](waiting-for-members.md#the-search-with-a-burn-of-85-s) |
| 8.5 s | Both | Any | 52.6 s, with every lottery of stage 2 lost |
| 1 ms | Both | Any | 18.3 s, with slow disks and a link beyond G12's assumptions. Such a link also failed one lottery, which is K16. |

## Options that lost

| Option | Why |
|---|---|
| No wait only from 64 members on | Built first. Small test committees then run other rules than large ones, and real-process tests would not cover them. |
| Reports as the prevotes, and the wait before the precommit | It saves the step and keeps the wait. A complaint during that wait would meet a prevote quorum, which overrides objections, so malicious members could void the wait anyway. |
| Ignoring arriving dealings when a silent dealer is given up | My first guess for change 3. It changed nothing: the slow members' checks had left late. |
| Sending a screened complaint before its burn | It would remove the remaining wait. But no verdict is used before its burn. |
| Dropping votes beyond a quorum unchecked | Not built. All signature checks take 0.21 of 3.0 CPU-seconds at 1,000 members, so it saves at most 2%, and nothing with `f` stopped. Double votes would go unproven. |
| The report with the precommit of stage 1 | The slowest member verifies long after both. It would halve a complaint's head start, and a failed round would need a second report. |
| The confirmation as the precommit of round 0 | The one step that is left to save with `f` stopped: 0.2 to 0.5 s simulated, and 0.5 to 1.1 s on separate machines. An honest member would sometimes confirm two results. Two certificates would then prove no double signing, and late members would need a key without a decision. |

Three steps must follow the slowest needed member's last check. Its report makes the shares recoverable, a lock keeps the value exclusive, and each member confirms only one result.
