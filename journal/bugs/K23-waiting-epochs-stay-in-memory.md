# K23: waiting epochs stay in memory

- **Found by:** a model that read the code and the journal.
- **Symptom:** In a replay, chain-paced epochs whose rounds were pruned everywhere stayed in memory.
- **Cause:** They never start, and the plan listed every epoch that had not.
- **Fix:** It lists the first 16 and the last `--retain-epochs` + 17 of them. A chain that certifies more ahead must start them in order. Disk use still grows with every epoch, because announcements, certificates and shares are promised for good.
- **Tests:** `TestReplayHoldsBoundedNumberOfWaitingEpochs`.
