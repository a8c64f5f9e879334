# clients-7: calls of an embedded node hung before `Run`, or succeeded after `Close`

**Found by** a model that tested the clients.

| Call | Cause | Fix |
|---|---|---|
| `PutAddresses` hung | Gossip committed only in `Run`. | It commits itself until then. A contested record is a conflict, because no probe can run. |
| `PutCertificate` hung after a failed commit | Only `Run` passed the failure to the node. | The node watches the epoch manager from `Open` on. |
| `GetBeaconHealth` returned nil; other calls an error without a kind | They bypassed `callService`, which also did not know `store.ErrClosed`. | Both give `ErrUnavailable`. |

**Cost.** None. **Test.** `TestCallsBeforeRunEndAndCallsAfterCloseAreUnavailable`.
