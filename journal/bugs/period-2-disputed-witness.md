# period-2: a node with a disputed period is a witness

- **Found by:** a model that tested the fixes of failover and the period.
- **Symptom:** In a rolling upgrade, a misconfigured node was the only witness of an ended epoch. A new node with the same file served the wrong period, and one with the right file replied 503.
- **Cause:** A node reported a period that it refused to serve, and one witness outweighed the files of most peers.
- **Fix:** A contradicted node is no witness. Fewer witnesses than most members or most voting peers can cause a 503, but end none.
- **Cost:** The 503 that one false witness causes on a node that is no witness itself lasts until such a majority agrees.
- **Tests:** `TestNodeWithContradictedPeriodIsNoWitness` and `TestSingleWitnessOutweighsNoEvidenceAgainstPeriod` fail without the fix.
