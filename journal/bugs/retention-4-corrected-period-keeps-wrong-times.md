# retention-4: corrected period keeps wrong times

- **Found by:** a model that tested the fixes of retention.
- **Symptom:** An upgrade with a corrected `beacon_period` served the wrong due times of a stored epoch.
- **Cause:** The fix of [operator-11](operator-11-upgrade-after-period-change.md) accepted the start, and checked only new epochs.
- **Fix:** An epoch whose period its witnesses contradict is 503. Peers report ended epochs too, and the verdict is stored. Adopting their period caused [ends-1](ends-1-peers-overwrite-period.md).
  Without a witness, a node cannot tell a corrected mistake from a change of the network's period, after which the stored one is right. It served the stored one; now it replies
  503 while that differs from the network files' period and no majority of witnesses agrees.
- **Cost:** A lying majority of a node's dialed peers can make an epoch with an unconfirmed period 503. After a real change under the second release, `beacon/info` of the older
  epochs is 503 until most of their members, or most voting peers, are witnesses; for an ended epoch they must have upgraded. So a round that is requested by its number, which has one value under any period, is now served without the info.
  `TestDatabaseOfSecondReleaseOpensWhole` required the stored period from an isolated node with a changed file, which is this bug's input. It now requires the 503.
- **Tests:** `TestMistakenPeriodWithoutWitnessIsNotServed` fails without the second fix; `TestMistakenPeriodOfEndedEpochIsNotServed`, `TestPeersDisputeOnlyUnconfirmedPeriodsAndOverwriteNone`.
  `TestNewValidatorsNeitherServeNorSpreadGuessedPeriod` fails without the witnesses.

**Third fix.** After such a change, a node that stored an older epoch late served the new period for it until a witness contradicted it. With at most 32 gossip links it may never meet one.
It now replies 503 until it has an attestation: a witness's agreement, which each node stores and passes on in `attested_epochs`. So one witness anywhere suffices in a healthy network.
That costs about 1 s per link to the nearest witness, and such a node serves no due time before its first peer. One lying peer can attest the guess, which gives the earlier behaviour.
`TestGuessedPeriodWithoutWitnessIsNotServed` and `TestGuessedPeriodIsServedAfterRelayedAttestation` fail without it.
A model that tested it emptied every disk in turn, faster than the 2 s in which attestations were stored, and left all nodes at 503. They are now stored with each change of
an epoch (`TestAttestationIsStoredWithoutDelay`). If every witness and attestation is lost, that epoch's due times stay 503.

**Still open.** The node serves its guess for an ended epoch that a peer no longer reports, and a peer of an earlier release counts as a witness although it may have guessed too.
Both look the same as a network that always had the new period, where a 503 would never end. Version 1 signs the period nowhere.
`TestGuessedPeriodOfDroppedEpochIsNotServed` is the expected failure.

**Closed.** The [witnesses are deleted](../period-witnesses.md). A node serves its stored period, or else that of its network file.
