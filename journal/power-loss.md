# Testing fsync with real power cuts

SIGKILL keeps the page cache, and a node that has lost its own vote fetches it back from its peers within a second. So
neither a kill nor a plain restart after a power cut shows a missing fsync. `test/powerloss` records what members have
received from each other, and checks every author after a restart with all links between them blocked.

Setup: commit `9199ebd`, 13 members on one-core virtual machines in three regions, 200 more validators, 10 address changes
per second, burn 0. Disks were capped at 20 operations per second, which makes a commit (0.4 s) longer than a message
delay: a message sent before its sync would be seen and then lost. All 13 lost power together, with unsynced writes dropped.

| Newest event seen before the cut | Its age at the last reply | Recorded | Members that lost nothing | After the heal |
|---|---|---|---|---|
| dealing | 161 ms | 13 dealings | 13 | succeeded, 0 violations |
| prevote | 288 ms | also 1 proposal, 2 prevotes | 13 | the same |
| confirmation | 81 ms | all votes, 2 confirmations | 13 | the same |
| confirmation | 6 ms | all votes, 11 confirmations | 13 | the same |
| reported success | 242 ms | 13 confirmations, 6 successes | 13 | the same |

The third and fourth cut were aimed at a success by the clock, and came early. The fifth was triggered by the first
`succeeded` reply. The check was not run against a build with a missing fsync; the simulator covers that mutation.

## Second release

Commit 196052e, 13 members on one-core machines in one region, one address change per second, and the same disk cap. The command now records into the
shared history. It first reported that nothing had been signed: the checker skips an epoch whose announcement is not in the history. The three recordings
were therefore checked together with the observer's announcement calls, and the command now reads the announcement itself.

| Recorded before the cut | Assertions of G2 / G5 / G7 | Violations |
|---|---|---|
| 13 dealings | 0 / 427 / 104,260 | 0 |
| Also the first agreement, 13 reports and 10 more prevotes | 0 / 2,502 / 102,882 | 0 |
| All votes, confirmations and successes | 3,585 / 17,478 / 99,801 | 0 |

## Chain-paced epochs

Seven members on one-core machines, protocol version 2, one block and one address change per second, and the same disk cap. The command now also records
rounds. After the restart, each member must serve every round that it had served 12 s before the cut, and show that epoch as active.

| Commit | Moment of the cut | Synced rounds, all members | Assertions of G2 / G5 / G7 | Violations |
|---|---|---|---|---|
| 446ead3 | 4 s into the ceremony | 0 | 0 / 691 / 8,869 | 0 |
| 446ead3 | 26 s after the key | 105 | 7,679 / 39,689 / 36,330 | 0 |
| 9310985 | 3 s into the ceremony | 0 | 0 / 415 / 8,477 | 0 |
| 9310985 | While members confirm | 0 | 4 / 1,729 / 9,639 | 0 |
| 9310985 | 24 s after the key | 91 | 11,600 / 40,365 / 36,925 | 0 |

Every epoch had its key after the heal, and the rounds continued.
