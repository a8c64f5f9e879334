# Seeded bugs in gossip

Each bug was put into a copy of the tree, to show that the checks can fail. "Seed" is the first failing seed of
`TestRandomFaults` in `internal/sim/gossipsim`.

| Bug | Caught by |
|---|---|
| An older record is accepted | "G7 monotonic", seed 1; `TestTableIsIndependentOfOrderAndRegistry` |
| A record is visible before its sync | "G7 durable", seed 1; `TestFailedPublishShowsNothing` |
| The own record is spread before its sync | "authentic records", seed 1 |
| The result of a record's verification is ignored | "authentic records", seed 10; `TestForgedRecordClosesTheConnection` |
| A peer's probe result is trusted without its signature | "proven standby", seed 46 |
| A withheld record is not requested elsewhere | nothing at first; now `TestWithheldRecordIsRequestedFromOtherAnnouncers` |

Two tests were weaker than they looked. No simulation failed without the second request, so it got a unit test.
`TestForgedProofsCauseNoStandby` passed with its bug while one seed was honest; all its peers now forge, and it fails.

Without seeded bugs, seeds 1 to 20,000 pass (400 with 31 validators, 20 with 150). Standby was entered 53,425 times and
left 2,061 times.

```sh
go test ./internal/sim/gossipsim -run TestRandomFaults -v -timeout 0 -sim.seeds=1-20000
```
