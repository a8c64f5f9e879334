# retention-4: corrected period keeps wrong times

- **Found by:** a model that tested the fixes of retention.
- **Symptom:** An upgrade with a corrected `beacon_period` served the wrong due times of a stored epoch.
- **Cause:** The fix of [operator-11](operator-11-upgrade-after-period-change.md) accepted the start, and checked only new epochs.
- **Fix:** An epoch whose period its witnesses contradict is 503. Peers report ended epochs too, and the verdict is stored. Adopting their period caused [ends-1](ends-1-peers-overwrite-period.md).
- **Cost:** A lying majority of a node's dialed peers can make an epoch with an unconfirmed period 503.
- **Tests:** `TestMistakenPeriodOfEndedEpochIsNotServed`, `TestPeersDisputeOnlyUnconfirmedPeriodsAndOverwriteNone`.

**Still open.** Without a witness, a node cannot tell a corrected mistake from a change of the network's period, after which the stored one is right.
`TestMistakenPeriodWithoutWitnessIsNotServed` is the expected failure.
