# Bounding the burns that malicious members can waste

## The attack

Members burn before the first decision. The malicious members delay it: one withholds its dealing for the window, and 47
proposers stay silent. The next proposer then omits the dealings that everybody has burned, and replaces the malicious
dealers' with second ones. The calculated limit was 132 s; `planWastedBurns` reaches 128 s.

## Options

- **Decide early.** It removes the 30 s of the window, but not the silent proposers, and it leaves out healthy dealers
  ([readiness.md](readiness.md)).
- **Acknowledge one hash per dealer** (on paper). It costs another broadcast, and stops only equivocation: a proposer can
  still omit 49 acknowledged dealings.
- **A secret burn order per member** (on paper). It lowers the mean waste, but the worst member counts, and members would no
  longer agree on which values are wasteful.
- **Withhold the prevote from a wasteful value** (chosen). It needs no new frame, so it works beside version 1, and it also
  keeps a proposer from censoring dealers.

A first draft let an objecting member ask for a round change. One honest objector and `f` malicious requests would then have
ended every round. So an objector only abstains, and gives in once half of the honest members have prevoted.

## Result

Worst excess in seconds at 150 simulated members, and in parentheses the healthy dealers left out.

| Attack | Workers | Before | All changes but the objection (`bench/ceremony/no-objection.patch`) | With it |
|---|---|---|---|---|
| The first proposer is wasteful | 1 | 33.1 (32) | 30.9 (32) | 3.1 (0) |
| | 16 | 18.6 (32) | | 6.8 (0) |
| After 47 silent proposers | 1 | 128.1 (31) | 128.1 (31) | 3.0 (0) |
| | 16 | 139.2 (31) | | 127.6 (0) |

The last row wastes no burn: 16 workers finish in 25 s, and then wait out 49 timeouts. Skipping ahead by doubling distances
would fix this strategy but not an adversary that can choose its positions; that takes a common coin for the proposer, which
version 1 cannot follow. The objection also has a price against that adversary: if all 49 first proposers are wasteful, 16
workers had an excess of 51 s, where accepting the first value costs about 19.
