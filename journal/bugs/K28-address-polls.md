# A poll without a winner repeated, and lying seeds choose a first address

**Found by** a model that read the journal and the documented limits.

**Cause.** Every search ran both polls, each with up to 256 dials, and a node without a proven address searches every 30 s.

**Fix.** A large poll without a winner backs off. A new outbound link that reports an unknown IP permits one poll, so that a heal is not
delayed. A lying peer that the node has dialed can therefore still cause one search per dial.

**Test.** `TestPollWithoutWinnerBacksOff`.

**Open.** While only the seeds run, a node behind NAT has no other source for its IP, and they can forward the probes of a false one. Without
trusting them, a network of such nodes would never get its first records. `TestLyingSeedsCannotChooseFirstAddress` is an expected failure.
