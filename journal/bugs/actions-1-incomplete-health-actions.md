# actions-1: three health conditions advised an incomplete action

- **Found by:** a model that tested the operator's tools.
- **Symptom:** The restart that `network_mismatch` advises was refused after a wrong `chain_id`. The actions of `announcement_mismatch` and `database_missing` left the node `takeover_unconfirmed`.
- **Cause:** The first omitted the new data directory, and the others predate the voting right.
- **Fix:** The texts name the missing steps. No behaviour changes, so there is no cost and no new test.
