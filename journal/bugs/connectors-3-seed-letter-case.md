# connectors-3: the letter case of a non-ASCII seed changes the committees (open)

- **Found by:** two models, which tested the clients and the tools (tools-1).
- **Symptom:** Nodes with the seeds `κοσμος` and `ΚΟΣΜΟΣ` derived two ceremony IDs, and got no key.
- **Cause:** `strings.ToLower` is no case folding.
- **Fix:** None. Folding would give upgraded nodes of a network with such a seed other committees than the rest, and refusing the seed would
  stop them. Earlier releases give a network with either seed its own committees, so no function of the file both keeps those and ignores the case. The node warns about it.
- **Test:** `TestLetterCaseOfAGreekSeed`, an expected failure.
- **Tried and undone:** bd34794 refused such seeds, and its error gave a `seed_hash` that kept the committees. That stopped every upgraded node of a
  working network with a seed such as `Straße`, and withdrew the promise of any text. No rule gives both spellings one committee and also keeps the committees of each.
