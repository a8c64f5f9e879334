# W7: a replaced seeded bug, and the simulator's coverage threshold

**Found by** a model that listed loosened tests.

**`addresses/unproven_is_published`.** b38aea0 replaced its mutation. The original lets `selectFamilyIPs` keep an unproven IP, and `gossipsim`'s
address tests now pass with it. By reading, the tracker's `provenIPs` removes that IP again before it publishes. The replacement forges the
probe's result, which passes both filters, so it stays. No test is known to cover the first filter alone.

**`-sim.coverage`. Restored** to 8, with six times the seeds. Seeds 0 to 3999 reach both certificates in only 2 runs. At 75311c1, seeds 0 to 23999
passed in both versions, and reached them in 13.

**Departing seeds (caf76f1). Restored** as a second test, which found a [bug](K28-departed-seed-keeps-links.md).

**`TestPollWithoutWinnerBacksOff` (b5921bf). Restored.** It counts all dials again, not only address queries: 117, with a limit of 400.

**G7's timing (42132eb).** A record that no call returned counted from its first sample, which hid a delay on all followed nodes. Versions are no longer
times, so it now counts from its owner's restart, or from an address change without a reply: `TestRecordThatNoCallReturnedIsTimedFromItsCause`. Only a record without
any recorded cause still counts from its first sample.
