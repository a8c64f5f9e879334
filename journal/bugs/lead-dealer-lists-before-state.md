# Dealer lists before the state

- **Found by:** the promise check, in one run.
- **Symptom:** A non-member showed a version 2 certificate's dealer lists while its state was still `running`.
- **Cause:** The view of an unsynced certificate hid its state and key, but not its lists.
- **Fix:** A non-member takes the lists from the durable result too.
- **Tests:** `TestNonMemberShowsNoDealersOfUnsyncedCertificate`.
