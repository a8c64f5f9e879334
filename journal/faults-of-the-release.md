# The 23 faults of 32be1b4, and their tests

A model that wrote none of the fixes checked them at 13ff459, as a new operator would. "Before" says what fails without the fix:

- **Test:** the test itself, run on the parent of the fix or on the release.
- **Scenario:** the same steps with the release's executable.
- **Report:** only the fault's original report. The test uses code that the release lacks, or was not run on it.

| # | Fault | Test | Before |
|---|---|---|---|
| 1 | Moved members never vote again | `TestReplacementVotesOnlyInLaterCeremonies`, `TestSecondProcessWaitsWithoutDisturbingFirst`, the devnet scenario `moves` | Report: four scripts |
| 2 | No key after a power loss of 1,000 | `TestPowerLossOfAllMembersEndsInKey`, `TestConnectionChangesReadNoClocksPerEvent` | **No test in CI fails before:** the collapse needs 1,000 members. A [model of the release's rules](simulated-resources.md#a-power-loss-of-1000-members) reproduces it. |
| 3 | Repair multiplies the work | `TestEveryDealingReachesEveryLiveMemberAboutOnce`, `TestCatchUpFetchesEachMessageOnceAndSyncsWithFewPeers` | Report, and [real runs](overload-runs.md) without a key |
| 4 | The marker `.unused` belongs to root | `TestCopiedKeysVoteAmongFewValidators` | Scenario: no key for 4 running of 8 |
| 5 | A lost committee ends the values | `TestLostCommitteeIsReplacedWhileStakesChange` | [Report](lost-committee.md) |
| 6 | Stake is read after the seed | `TestStakeChangesAfterTheFreezeChangeNoMember`, `TestOldCommitteeContinuesWhileTheStakesAllowNone` | [Report](chain-library.md) |
| 7 | `OK` without voters or margin | Health scenarios `non-voter` and `few-signers` | Test, both |
| 8 | Dials show the own IP | `TestProxyCarriesEveryDialAndLookup`, `test/sentry/run` | Report: one script |
| 9 | A repeated `--key`; CR in a hosts file | `TestRepeatedNameIsRefusedAndRepeatedSettingOverrides`, `TestParseHostsAcceptsEveryLineBreakAndByteOrderMark` | Test; scenario: 1 of 5 validators |
| 10 | Advice to replace a key | `TestSyntaxErrorNamesItsLineAndAdvisesNoNewKey` | Test |
| 11 | Advisories and libraries | `.ci/steps/55-vulnerabilities` | [Report](module-requirements.md). Go stays at 1.27.3 and gnark-crypto at 0.21.0, whose faulty function is not linked. |
| 12 | `Info` reports version 0 | `TestInfoReportsTheVersionOfTheGenesisFile` | Report |
| 13 | The example cannot be imported | `.ci/steps/54-cometbft-import` | [Report](example-import.md) |
| 14 | No CORS for the certificate | `TestWebPageMayReadButNotWriteACertificate` | Test |
| 15 | `bench/member` hangs | `TestMemberGetsBothKeysAmongScriptedPeers`, in `.ci/steps/11-bench` | Report |
| 16 | False `disk_stalled`; `dealing` in a catch-up; slow `/metrics` | `TestPauseOfTheProcessDoesNotAgeAWrite`; `TestRestartedMemberReportsCatchingUp`; `TestMonitoringFollowsViewsThatAreAllLate` | Report; test, but for a missing event and not a wrong one; report |
| 17 | `RLIMIT_NPROC` for root | `TestRootIgnoresTheLimitOnProcesses` | Test |
| 18 | An unlogged repair; `Last-Modified` | `TestRepairOfMetaPageIsLogged`, `TestInfoHasNoLastModifiedInTheFuture` | Test, both |
| 19 | A truncated history | `TestCheckFilesReportsTruncationAndChecksTheCompleteEntries` | The release's own test required the refusal. |
| 20 | The page hides the role | `TestSummaryNamesSecondProcessBesideProblem`; the page test "shows the role", which was missing | Test, but already in its setup; the release's page never reads `second_process_ip`. |
| 21 | `OK` while paused members block | `TestBlockedCeremonyFindsSilentMembersWithinFourTicks`, `TestViewsSayWhatTheNodeWaitsFor` | Scenario: not `OK` after 28 s, with a finish in the past; now 19 s, without one |
| 22 | A stall names nobody | Health scenario `missing-releases`; `TestListedStallOutlastsTheLastGossipPeer` | Test; report |
| 23 | A long page, stale data, raw codes | The page tests "stays short on a phone", "reports ... a stopped node" and "lists the members' problems" | Report |

**One part of fault 7 stays on purpose.** `/readyz` is 200 on an empty disk without any peer. With 503, a new network behind load balancers would never connect
(`TestCeremonySurvivesRestartOfAllMembersBehindReadinessProxies` starts so). The node lists `no_gossip_peers`, and the manifest's rollout does not depend on readiness.

The reproductions of faults 7 and 8 pass, and so do three of the four of fault 1. `standby_failover` fails in its setup, which expects a spare to displace a working node;
with `confirm-takeover` for that step it passes, and the survivor was active after 18 s.

## The guide's recipes

Each ran as written, in a committee of 4 with one member down, so that every key needed the node's votes.

| Recipe | Ran under | Found |
|---|---|---|
| systemd | Debian 13 in an emulated machine: two ceremonies with the default burn, and a restore between them | The earlier script ran no ceremony. |
| Compose | Debian's Docker in that machine: two ceremonies, a backup from the host, and a new container | Nothing |
| Kubernetes | One node of 1.34 in that machine, with the pod security level `restricted`: a ceremony each after the start, a rollout and an empty volume. Once, without a committed script. | `kubectl exec` came before the pod's start. `doctor` always warned of the Secret's mode. |
| Sentry | Dante and socat in three network namespaces; the validator had no other route. | Nothing |

Not run: a load balancer, a registry, cluster DNS and a real snapshot; a NAT in front of Compose; `vault`, for which `cat` wrote the pipe.

## Replies during a ceremony of 1,000

`bench/member -members 1000 -poll`, with the member alone on one core and its scripted peers on another. Status, health and metrics were each requested every 250 ms.
The peers do not gossip. The third row is from a copy of the benchmark that stops 40 s after the start of a first epoch.

| Burn | Slowest reply in each of three alternating runs, s |
|---|---|
| None | 0.42, 0.41, 0.43 |
| 10 ms | 0.39, 0.46, 0.41 |
| 2.5 s | 0.26, 0.27, 0.21 |

## Input variants

Stakes files, hosts files with attributes, announcements of version 3 and registry changes gave no wrong result in 107 variants. In a stakes file an empty cell is an empty line, so it is one validator fewer.
