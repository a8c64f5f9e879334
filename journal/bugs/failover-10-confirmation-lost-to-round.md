# A fail-back's confirmation was lost

**Found by** two models that tested the runbook. Standby ended without the right, and with `f` others down the epoch got no key.

**Cause.** A round that waited for a paused peer or a dead address held the spare's proofs from before its stop. At its end the node released
the confirmed right to the stopped spare.

**Fix.** A confirmation abandons the running rounds.

**Test.** `TestConfirmationOutlastsRunningRound`.
