# Replaced tests: upgrades and wire versions

The old rule: a node runs beside the second and third release, and can be rolled back. The new rule: all validators run 32be1b4 first, a rollback needs
a backup, and the database of every release opens whole.

| Removed or changed | Now |
|---|---|
| `.ci/steps/75-upgrade`: rolling upgrades from 1fc052b and 7b5b1aa, and the flag `-third-release` | One from 32be1b4. `TestDatabaseOfSecondReleaseOpensWhole` and the new `TestDatabaseOfThirdReleaseOpensWhole` open their databases. |
| The rolling upgrade's `rollBackMembers`, and its final rollback to 7b5b1aa | The release must refuse format 3. The mixed network also runs both pacings of version 2. |
| `countSyncedRounds` compared only rounds that were 11 s old, and the first three | Every served round must survive the kill. A cancelled epoch is compared up to its certificate. |
| `TestWriteFixture` wrote the second release's fixture | It writes the three of the fourth. |
| `test/beacon`'s mixed network with 1fc052b | With 32be1b4 |
| `transport`: the refused handshake "wire version 1" | "wire version 3", the highest obsolete one |
| `transport`: `TestClockOffsetMovesBackOnlyOnClockReply`, and the other users of `startRawConnection` | The raw client speaks version 4 instead of 2, with the same assertions on its frames. |
| `transport.TestDialTakesTwoRoundTripsAndDescribesBothEnds`, `meshservice.TestRequestedConnectionLastsWhileItsLeaseIsRenewed` | A connection has no version to compare. |

The third release's fixture comes from four nodes of 7b5b1aa in one test process, with the epochs of `runFixtureEpochs`. The node was stopped cleanly, so
it is not the state after a crash.

## The rolling upgrade at 150 members

No test had failed, and no limit or seed has changed.

| Changed | Now |
|---|---|
| `upgradeWhileMembersArePaused` upgraded a third of the pending nodes one by one, after the key | It upgrades that many running members at once during the first agreement, so the key of version 2 needs their migrated transcripts. |
| Each upgraded node was killed | Half get SIGTERM. All are also killed during the migration, and again just after it. |
| The last nodes were upgraded one by one | In at most five batches, which is one by one at CI's size |
| The test ended on version 2 | Two epochs of version 3 follow, with their handovers. Each ceremony must leave no gap in the running beacon. |
| `connectivity.TestCongestedLinkClosesNoConnection` | The same traffic, time and check, in a function that the expected failure of network-13 shares |
