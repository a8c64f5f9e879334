# core-9: a `timed_out` epoch showed `running` again

**Found by** a model that tested the core.

**Symptom.** A failure certificate reached a non-member whose syncs took 4 s. Its retired epoch went from `timed_out` to `running` for 22 s, and then to `failed`.

**Cause.** While a certificate is being stored, the view has the last published state. `timed_out` follows the clock and is shown before its publication, so that state could be
`running`: in a ceremony that was just loaded, and in one whose disk stalled at the deadline.

**Fix.** That view applies the deadline too.

**Test.** `TestTimedOutEpochIsNotRunningWhileItsCertificateIsStored`.
