# Review of the tests changed between 2c0d2847 and the fifth release

A model that wrote none of these changes reviewed them. It took the list from git.

## Changed by this review

| Test | Change | Reason |
|---|---|---|
| `TestOlderInstanceStandsByAndTakesOver` | **Changed after a failure,** one in three runs with the race detector on two busy cores. It now waits until the older process is active before it starts the newer one. No assertion or limit changed. | The test did not force its situation. In every reproduced failure, the "older" process ended its lookup after the other's takeover, so its record was the later one, and the other rightly entered standby. 112 runs then passed on those cores. A second model checked the change: it adds only the precondition that the name states. |
| `TestWorstPlansWithLongBurnsWasteAtMostOneBurn` | Its older plans have the limit of 15 s again. | c1d10da3 had added a wasted burn to the limit of all plans, but only its three new ones need that. |

## Verdicts

| List or commit | Verdict |
|---|---|
| [renaming.md](renaming.md) | Not weaker. Apart from identifiers and strings that hold the new terms, the tokens of all Go files are equal. The 160 trials of the worst plans print the same results before and after, so no seed draws differently. Every removed name of a test is listed. |
| [remainders.md](remainders.md) | As strict. The case "certificate" asserted a replaced rule. The first version of the new rule had a fault that its tests missed; see below. |
| [freeze.md](freeze.md), the limits of version 3 | Right. The 15 s is the target, and the allowance for burns is G12's. That of versions 1 and 2 cannot have grown. With the default burn the worst of 160 trials has 15.7 s, so it needs the allowance. With long burns the older plans have at most 4.7 s, and the three new ones up to 17.0 s, which misses the target. |
| freeze.md, `omittedDealerCount` | **Weaker, as listed, and not restored.** It exempts every substitute once any dealer has two dealings, which is wider than threshold-1: that also needs an unasked accomplice. All dealers, primary dealers and G6's check are unaffected. Remove it with the bug. |
| freeze.md, the vectors | As strict. No line of an existing vector changed, except in the new `rules-v3.json`, which 68e7cf6c made stricter. The JavaScript checks only moved into shared files. |
| [upgrade.md](upgrade.md), the rolling upgrade | Stricter. The congested link's test has the same traffic, time and check. |
| `TestResidentMemoryDoesNotGrowWithTheFile` | Stricter since a28e5742: the last write need not grow the file. |
| In no other list: the fixtures of `ceremonyrunner`, `epochs`, `meshservice` and the simulators; `runWithFixture`, `startSyncDelay`, `signVariant`; the paths of moved pages; the seeded bug `health/checks_are_unlimited` | They follow new fields, names and paths. No assertion is lost, and the router's test gains one. |

## The product's changes

- **One fault, fixed in d5ecd4b3.** After 3292ee6d, each unasked part of a dealing outside the agreed set renewed the pause of the remainders, so `f` dealers could prolong it to `5f` s. It was found by reading.
- Unmapping the database is safe: the mapping is shared and read-only, and the commit slot excludes a remap and `Close`.
- Health polls may skip members and crossed requests, because a connection never drops a frame, and each new one resets both ends.
- No handshake, public name, field number or stored key changed.
- Nine changes of behaviour were undone one at a time, and a test failed for each.
