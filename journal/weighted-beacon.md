# The beacon by weight

## Problem

In protocol version 3 a member holds up to 1,365 shares, and a quarter of the weight can be half of the members. The beacon counted members
everywhere, sent one signature per frame, and found an invalid one with one pairing check each.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Unit | One frame, one verdict and one relay per member, named by its position | One per share: a weight of `f` would cost 1,365 frames, and as many pairing checks after a bad aggregate. |
| Encoding | 192 bytes per share in version 3 | 96 bytes: the collector's square roots are about half of an aggregation (`beacon.Encoding`). Links were not measured. |
| Invalid aggregate | Check the members that reach `t` in one random combination, drop the invalid ones, and refill | All held members at once: checks shares that the round does not need. |
| Collectors | Ascending `-ln(1-u)/weight`, with today's hash as `u` | One hash per share: 4,096 hashes for each selection. Both give the previous order for equal weights. |
| Budget | Refund the bytes of a member's further shares, once per round near the mark | A rate by weight: the budget belongs to the transport, which knows no epochs. |
| Signing ahead | One round, on its own runner; the result only fills the ordinary signing job | On the foreground runner: at 0.22 ms per share, a weight of `f` would block a round's verification for 0.3 s. |

The logarithm may differ in its last bit between platforms. Two members then disagree about one collector in a tie, which costs no round.

By the budget's constants, a frame of 262 kB costs 2.7 ms, and a validator's own refill is 3 ms per second. Without the refund an honest member
of weight `f` would live on the shared reserve, which `f` flooders can drain. The largest certificate has 267 kB, so gossip frames grew to 288 KiB.

## Measurements

`BenchmarkRelease` times the machine from a release to the output frame, with real BLS: three runs of 300 rounds on a busy machine, without a network.

| Weight | Signs ahead | ms |
|---|---|---|
| 1 | no (it never does) | 0.70 to 0.95, six runs |
| 25 | no | 6.07, 6.39, 7.31 |
| 25 | yes | 0.026, 0.027, 0.031 |

Signing ahead moves the CPU time and saves none. The second round of a burst, and a backfilled round, pay the full 6 ms.

With 20 of 40 members faulty at a weight of 1 each, silent or lying, none of 200 simulated rounds took over 290 ms on an honest member
(`TestRoundsAreTimelyWithHalfOfTheMembersSilentOrLying`). With collectors drawn by member, 3 or 4 did. That test passes either way, as a seeded bug
showed, so `TestCollectorsAndFallbacksAreDrawnByWeight` checks the draw itself.

One devnet of 20 processes on four cores, with 4,096 shares, threshold dealers, `--burn 10ms` and a block every 400 ms, verified 214 rounds
across a handover, without a violation. The cores were overloaded, so it gives no latency.

## Wrong guesses

- **The own clock at its full weight.** That keeps a heavy member signing when `f` peers claim to be behind. But its wrong clock and `f`
  lies are then a majority, and together they hold `t` shares, so one wrong clock would publish rounds early. The own clock weighs 1.
- **The checker's "connected members minus one".** Seed 148 had 17 of 37 shares with clocks behind, which is above `f`, and half of the
  clocks that a member of weight 4 sees. The one stands for the member itself, so it became that member's weight.
- **With threshold dealers, finish every ceremony that the process took part in.** The certificate lists few members, so most slow members
  defer the share of an epoch that is already superseded. But a replaying node also takes part, and would burn for every such epoch. The rule stays.
- **One draw for all versions.** It changed the simulator's random numbers, and exposed [an older race](bugs/ends-16-first-successor-round-decides-the-end.md).
  Equal weights keep the shuffle, so recorded seeds still replay; the race has its own expected failure.

## Not done

[Other ways to spread a round](regional-collectors.md) were compared later. The refund was derived from the constants, and not measured under a flood. Relayed frames get none.
