# Changed tests: the formats of protocol version 3

No test was removed.

| Test | Change | Replaced rule | Test of the new rule |
|---|---|---|---|
| `chain`: `TestErrorsNameFieldAndValue`, `TestVersion2ScheduleAnnouncesNetworkPeriod`; `test/process`: `TestDevnetRejectsBadFlags`; the probes of `test/promises/blackbox` | The unknown version is 4 instead of 3. | Version 3 is refused. | The same, and `TestVersion3ErrorsNameFieldAndValue` |
| `test/process/testnet_test.go` | Expects the default version 3. | The default is 2. | The same |
| `history`: `TestCheckerReportsEachViolation` | Three expected messages name a weight instead of a count. The histories are unchanged. | Checkers count members. | `TestFaultsExcuseAMissingKeyByWeight` |
| The parameters of `internal/chaintest`, `chainstate/search_test.go`, `examples/cometbft/app/fixture_test.go` and `examples/cometbft/faults_test.go` | State version 2, so their workload is unchanged. | The chain's rules announce version 2. | `chainstate/protocol_test.go`, and the example's demonstration in `.ci/steps/54-cometbft` |
| Every test that runs `tuvara devnet` or `testnet` without `--protocol-version` | Runs version 3. | The default is 2. | `TestRollingUpgrade` and `TestOneAnnouncementSwitchesToVersion3WithoutLosingARound` still run version 2. |
