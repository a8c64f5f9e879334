# A second fetch from a busy peer replaced the first

**Found by** a model that reviewed the fix of [K16](K16-failed-lotteries.md), by reading. It was not seen on real processes.

**Symptom.** A member that needed the entries of two values, or a value and a second dealing, from one peer requested only the later.
It got the rest with a periodic sync, which can be too late for the round.

**Cause.** `FetchFrom` replaced the hashes that waited for the peer's outstanding request, and its callers ask each holder once.

**Fix.** It appends the hashes that are not queued yet.

**Test.** `TestFetchFromBusyPeerKeepsQueuedHashes`.
