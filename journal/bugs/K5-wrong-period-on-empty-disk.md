# K5: wrong period on empty disk

- **Found by:** a model that read the code and the journal.
- **Symptom:** In version 1, an empty disk with a wrong `beacon_period` served wrong due times, and pinned that period.
- **Cause:** The first start trusted the network file.
- **Fix:** The period is provisional until most peers have agreed for 20 s. While they contradict it, its epochs serve no due time, and a restart can replace it. A lying majority of its peers can keep a node from serving those epochs; a node without peers still trusts its file.
- **Tests:** `TestContradictedPeriodIsNeitherServedNorPinned`, `TestWrongPeriodOnEmptyDiskServesNoDueTimeAndCanBeCorrected`.
