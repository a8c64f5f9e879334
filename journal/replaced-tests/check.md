# Changed checks of test/promises

Each gives the same verdict in the five earlier scenarios, which have no weights, no version 3 and no restored `tuvara backup`. The first runs of the new scenario failed the last two rows, by the checker's mistake.

| Check | Change | Reason |
|---|---|---|
| `checkDealerCounts`, `getDueTime`, `checkEpochEnd` | They count weight. Threshold dealers need `t` | Version 3 |
| `checkDealerLists` | Also in version 3 | |
| `derivePolynomial`, `verifyMessage` | Version 3's coefficient tag, and a dealing's signed bytes without its body | As documented |
| `checkSigningAfterSuccess` | It accepts 409 on a node for which the scenario has recorded the cause `standby` | A restored backup waits in standby. A new goal gives it 30 s to leave |
