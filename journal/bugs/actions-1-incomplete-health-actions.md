# actions-1: three health conditions advised an incomplete action

- **Found by:** a model that tested the operator's tools.
- **Symptom:** The restart that `network_mismatch` advises was refused after a wrong `chain_id`. The actions of `announcement_mismatch` and `database_missing` left the node `takeover_unconfirmed`.
- **Cause:** The first omitted the new data directory, and the others predate the voting right.
- **Fix:** The texts advise a new directory with the file `spare`, and then the action of `takeover_unconfirmed`. No behaviour changes, so there is no cost.
- **Regression:** The first texts advised `confirm-takeover` without its precondition. A model that tested them followed them on a spare, and got two voters (4 of 4 runs).
- **Test:** `TestOnlyOneActionAdvisesAConfirmation` fails with the first texts.
