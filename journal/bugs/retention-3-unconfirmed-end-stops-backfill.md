# retention-3: unconfirmed end stops backfill

- **Found by:** a model that tested the fixes of retention.
- **Symptom:** Among peers of the second release, a returning node never fetched an epoch's last rounds.
- **Cause:** With an unconfirmed end, backfill stopped at the own highest round, and those peers offer none.
- **Fix:** Backfill requests up to the scheduled end. Only signing needs the confirmation.
- **Tests:** `TestRoundsBeforeUnconfirmedEndAreRequested`.
