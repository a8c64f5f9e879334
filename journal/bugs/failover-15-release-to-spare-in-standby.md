# failover-15: with two spares that started together, no directory had the voting right

**Found by** a model that tested failover, in 5 of 11 runs. With `f` others down, the epoch failed.

**Cause.** The old machine released the right to the first active spare, which then yielded to the second. Peers delivered the release only at the
highest record's addresses, where the second spare answered.

**Fix.** If another process answers a probe that allows a relay, the peer also sends the challenge to the validator's remaining processes. The old
machine varies the peer, so it reaches a rendezvous peer. The spare in standby takes the right and releases it to the active one. A release still has one addressee.

**Second cause.** The tester's script still failed in 1 of 6 runs. Both spares can yield to each other. The old machine sent its release only after a round
with an active process, so it left standby without having sent it. It now sends it whenever another process answers. A holder also releases only
after a round whose record is still the highest, and not in the round in which it yields with an uncontested record. That rule follows from one run's log; no test isolates it.

**Third cause.** In 3 of 24 runs, and 158 of 1,200 simulated ones, the old machine ended active with the right. The spare with the highest record yielded after a round
that had begun before that record was synced. The other spare yielded to the record, and the old machine left standby first. Such a round now decides nothing
for 10 s; the limit is for a stalled disk. No process then left standby in those 1,200 runs. Exempting only rounds that probe other addresses left 18,
because peers probe their own highest record.

**Cost.** Two processes can both be active for 10 s and one round longer. A release can take one more round. One more challenge and signature per probe, only with three or more processes. Rendezvous peers of earlier releases still have the bug.

**What remains.** If the addressee stops for good before the release arrives, the active spare needs `confirm-takeover`.

**Tests.** `TestReleaseIsNotLostBetweenSimultaneousSpares` failed with the first fix alone, and with 10 of 60 seeds without the third. `TestUnsyncedRecordDelaysStandbyUntilTimeout`.
`TestReleaseReachesSpareThatHasEnteredStandby` failed in 8 of 20 cases before.
