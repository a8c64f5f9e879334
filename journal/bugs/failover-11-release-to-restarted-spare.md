# A spare that restarted during the release never got the voting right

**Found by** a model that tested under random faults. Neither directory had the right, and with `f` others down the epoch got no key.

**Cause.** A release names a process, and only that process expected it.

**Fix.** A directory without the right stores the last 64 releases that it expects, in the commit of each own record.

**Cost.** One more commit at a start without the right. The stored right is longer; the releases before it ignore that bucket.

**What remains.** A spare that stays down until the old machine leaves standby is a fail-back, and needs the confirmation. The old machine
cannot know whether its release has arrived, so it must not take the right back.

**Tests.** `TestReleaseOutlastsRestartOfSpare`, `TestReleaseToStoppedSpareNeedsConfirmation`.
