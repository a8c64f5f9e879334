# connectors-3: the letter case of a non-ASCII seed changed the committees

- **Found by:** two models, which tested the clients and the tools (tools-1).
- **Symptom:** Nodes with the seeds `κοσμος` and `ΚΟΣΜΟΣ` derived two ceremony IDs, and got no key.
- **Cause:** `strings.ToLower` is no case folding.
- **Fix:** A seed is refused if it has a letter that `strings.ToLower` does not restore from its upper case, so all accepted cases of a seed give
  the same committees. The error names the letter, and the `seed_hash` that selects the committees which earlier releases derive from that seed.
- **Cost:** Each operator of a network with such a seed edits one line before the upgrade, and restores it for a rollback.
- **Tests:** `TestLetterCaseOfAnAcceptedSeedKeepsTheCeremonyID`, `TestSeedHashKeepsTheCommitteesOfARefusedSeed`.

**Rejected.** Folding would give upgraded nodes other committees than the rest. A refusal without `seed_hash` would leave such a network no upgrade.
The earlier warning fixed nothing, and missed ligatures such as `ﬁ`.
