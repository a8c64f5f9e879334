# standby-1: a node signed a message after its status showed standby

- **Found by:** the [promise check](../promise-check.md) at committee 150, with seed 1900434832 at 5f36c2b.
- **Symptom:** Just after a heal, the old machine showed `standby` and was unready, and then answered `POST /v1/epochs/2/sign` with a signature.
- **Cause:** The status read gossip's state, and `sign` the epochs' copy of it, which a timer updates. On a saturated machine two requests fitted in between.
- **Fix:** Both read both states, at no cost. The beacon still follows the copy; its signatures are the same on both machines.
- **Test:** `TestInstanceInStandbySignsNothing` fails in both directions without the fix.
