# period-1: the third release's pin counts as confirmed

- **Found by:** a model that tested the fixes of failover and the period.
- **Symptom:** After an upgrade from 7b5b1aa with a wrong `beacon_period`, a node served that period for every new version 1 epoch, against six witnesses.
- **Cause:** A pin without the provisional marker meant "confirmed", and the third release pins without asking a peer.
- **Fix:** A confirmation has its own key. Any other pin is provisional, so the peers can dispute it and the operator can correct it.
- **Cost:** One more key in the database.
- **Test:** `TestPinOfThirdReleaseIsNotConfirmed` fails without the fix.
