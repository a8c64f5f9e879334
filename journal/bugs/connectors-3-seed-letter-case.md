# connectors-3: the letter case of a non-ASCII seed changes the committees (open)

- **Found by:** two models, which tested the clients and the tools (tools-1).
- **Symptom:** Nodes with the seeds `κοσμος` and `ΚΟΣΜΟΣ` derived two ceremony IDs, and got no key.
- **Cause:** `strings.ToLower` is no case folding.
- **Fix:** None. Folding would give upgraded nodes of a network with such a seed other committees than the rest, and refusing the seed would
  stop them. Earlier releases give a network with either seed its own committees, so no function of the file both keeps those and ignores the case. The node warns about it.
- **Test:** `TestLetterCaseOfAGreekSeed`, an expected failure.
