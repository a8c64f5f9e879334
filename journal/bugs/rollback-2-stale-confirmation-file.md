# rollback-2: the file of a rollback's restore confirmed the next upgrade

**Open. Found by** a model that tested upgrades. The node cast no vote in the running ceremony, and with `f` others down there was no key.

**Cause.** The runbook's restore created `confirm-takeover` for every release. The third one leaves the file, and the upgraded node counts its right from its start.

**Fix.** Of the procedure only: the runbook omits that step for such a release. The tester's control without the file passes.

**Rejected** by reasoning: counting the right from the file's time. A file that was copied with its times, or prepared before the old machine stopped,
would date the right before that machine's last vote.

**Test.** `TestUpgradeIgnoresTakeoverFileOfEarlierRestore` is an expected failure, and requires that the right does not precede the restore.
