# Tests that the budgets' check changed

| Test | Change | Reason |
|---|---|---|
| `budget.TestOnePeerServesTheWholeTranscriptAtEverySize` | Stricter: the threshold is `q` | It claimed the largest threshold, but took the default one. |
