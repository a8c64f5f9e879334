# move-1: a move under a shared DNS name lost the voting right

**Found by** a model that tested the runbook. The machine in standby took over during the move. The moved holder yielded, and the name reached it a few seconds later.

**Cause.** A release went only through a peer that had reached another process. None did any more, and the takeover discarded the release.

**Fix.** A process that takes over takes the right back, with its date, if it has given it up itself and never sent the release. One that may have been sent
goes to all peers that reached the process, and they pass it on their links.

**Cost.** A peer forwards each deciding or routine probe's challenge to the validator's other linked processes.

**What remains.** If the release was sent, as when the name moves 20 s late, the right returns but counts only for later ceremonies. Under one name,
the holder cannot tell this from a failover. The first test has that as an expected failure.

**Tests.** `TestRightSurvivesReturnOfNameDuringRelease`. `TestReleaseToStoppedSpareNeedsConfirmation` stopped the spare before the release was sent, and now does so just after.
