# tools-5: `testnet observe` did not repeat older announcements

- **Found by:** a model that tested the operator's tools.
- **Symptom:** After a host restarted with an empty directory, reading round 1 of epoch 1 failed.
- **Cause:** The simulated chain node repeated only the last two epochs.
- **Fix:** It continues with older epochs while the node lacks them.
- **Cost:** None.
- **Test:** `TestChainNodeRepeatsEveryLostAnnouncement`.
