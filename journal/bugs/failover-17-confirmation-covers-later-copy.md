# failover-17: an old confirmation covered a later copy of the directory

**Found by** a model that read the code; reproduced in `gossipsim`. A confirmed process yielded to a copy of its directory under the same DNS name.
The copy stopped before the release, and the original resumed with the old date of its right. So both could vote in one ceremony.

**Cause.** A record that precedes a confirmation does not move that date. The copy signs no new record, and the confirmation lasted as long as the process.

**Fix.** A process that yields forgets its confirmation.

**Cost.** If it yields by mistake, its right counts from the end of standby.

**Test.** `TestConfirmationDoesNotCoverLaterCopy`.
