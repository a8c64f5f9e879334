# failover-14: early nodes of a new network never got the voting right

**Found by** a model that tested failover; a regression of [failover-6](failover-6-two-seed-spares.md). With copied keys, five of ten validators ran for 40 s
before the others connected. Up to four stayed without the right, and epoch 1 failed.

**Cause.** A candidate counted only newer records, and peers that ran their lookup on a link to it. A later node ends its lookup at the seed.
Without inbound ports it has no record. If it had started earlier in a partition, its record had the version of that start, and counted as an old network's.

**Fix.** A first directory signs its record again if that is over 5 s old when its lookup ends. Without a record, it repeats the lookup's request once per link
to each candidate whose version is older than the end of the lookup. The threshold is unchanged, and no single peer decides.

**Cost.** One more signature at a slow first start, and one ping per link to a candidate.

**What remains.** A node without a record reports only until it restarts. The comparison needs clocks that differ by less than about 20 s.
A candidate that misses the count needs `confirm-takeover`.

**Tests.** `TestCandidatesCountLaterValidatorsWithoutRecords` and `TestCandidatesCountValidatorsThatStartedEarlierInPartition` failed before.
`TestSparesDoNotCountEarlierValidatorsWithoutRecords` guards the other direction.
