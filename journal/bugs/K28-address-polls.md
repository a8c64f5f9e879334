# A poll without a winner repeated, and lying seeds choose a first address

**Found by** a model that read the journal and the documented limits.

**Cause.** Every search ran both polls, each with up to 256 dials, and a node without a proven address searches every 30 s.

**Fix.** A large poll without a winner backs off, for up to 4 minutes. An asked validator that gives another answer on a new outbound link
permits one poll at once. Permitting it for any report undid the backoff, because an unreachable node dials a new peer every 12 s.
Cost: an IP that changed on the small side of a partition can be published up to 4 minutes after the heal.

**Test.** `TestPollWithoutWinnerBacksOff`.

**Open.** While only the seeds run, a node behind NAT has no other source for its IP, and they can forward the probes of a false one. Without
trusting them, a network of such nodes would never get its first records. `TestLyingSeedsCannotChooseFirstAddress` is an expected failure.
