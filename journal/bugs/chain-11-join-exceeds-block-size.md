# chain-11: the 6,558th validator crashed every chain node

- **Found by:** a model that tested the reference chain.
- **Symptom:** After the join, each node panicked at every start with a negative `MaxDataBytesNoEvidence`.
- **Cause:** CometBFT reserves 3,358 bytes of a block per validator, and nothing compared that with `max_bytes`. Pending evidence can cause
  the same panic earlier.
- **Fix:** `InitChain` refuses a genesis file whose accounts leave no room for a certificate, and lowers the limit on evidence to that room.
- **Cost:** Above about 6,500 accounts, the genesis file must raise `max_bytes`.
- **Test:** `TestAcceptedGenesisLeavesRoomWhenEveryAccountHasJoined`.
