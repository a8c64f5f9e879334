# Retention, former members and the end of an epoch

## Problem

Three rules decided what a node keeps: the plan's retention, the pruning markers and gossip's window of 32 epochs. They disagreed whenever
epochs failed, were cancelled or returned. Two more decided who may connect, and both assumed that the two ends agree on the active epoch.
Models that tested real processes found eleven ways in which a share or a round never arrived, and three in which an ended epoch got new rounds.

## Rules

1. Within its own retention, a validator obtains every certificate and round that a reachable node holds, and a member its share.
2. That holds whatever each end believes about the active epoch, and after either has left the registry.
3. Missed rounds of a superseded epoch are signed only up to an end that `f` members cannot move.

`spec/retention.pml` states the first two on the true outcomes, and `spec/ends.pml` the third. Each old rule is a mutation that violates a property.
`TestReturningMemberObtainsEverythingWithinItsRetention` draws random histories for real nodes; all four of its seeds fail on 7b5b1aa.

## Decisions

Only the chosen options were built.

| Question | Options | Choice |
|---|---|---|
| What does gossip offer? | Reserved positions in a window of 32; every epoch of the plan | The second, and peers answer for any epoch from disk. Anti-entropy adds four outcomes in rotation, because a node with a schedule cannot ask for an epoch that it does not know. |
| Are all undecided epochs in memory? | Yes; the last 32 | The last 32, since an outage adds them without bound. The pruning pass gives gossip the numbers of the others. |
| What happens to the marker of pruned rounds on a return? | Delete it; add a second one | A second one. Otherwise a node that alone raises its retention answers 503 and reports `rounds_missing` for rounds that nobody holds. |
| Who fetches a pruned transcript again? | Every member; one that holds the success certificate and lacks its share | The second. It has forgotten its votes, so it must sign no more. |
| How are former members admitted? | Like validators; inbound links only; links that close after seconds | Inbound links. As validators, departed machines would be dialed, and would count in address polls and fault limits. Short links would be redialed at once. |
| What tells a node that it may have skipped an epoch? | A gap in the numbers; an announcement stored after its start | The second: numbers are only names. A node that stored the successor on time asks nobody. |
| Who confirms an end? | Most gossip peers; `f+1` members of one committee | The second. A third of the validators are the majority of a node's peers too often. Uncertain nodes state nothing, or `t` restored members would confirm each other. |

## Costs

- A removed validator can hold inbound gossip links until its last epoch leaves retention.
- If at most `f` members of each of the three committees know an epoch's end, as after most have lost their disks or while they run an older release, a returning
  member does not sign its missed rounds. They are 503. With every node of `beaconsim` allowed to be late, 16 of 150 seeds lacked such a round; the three that were traced had keys of
  committees that were down, or many lost disks. With the successor's members on time, as its key requires, and their committee counted, none did.

## What remains

- `t` members whose chain nodes are behind take their old epoch for the active one. The first fix left that alone, and a tester showed that the links of former
  members then spread such rounds without end. They stop at the end that `f+1` members or their other gossip peers state. Without either they still sign;
  [retention-1](bugs/retention-1-departed-members-extend-epoch.md) shows why no rule can prevent that.
- Announcements, certificates and shares are kept for good, so disk use grows with every epoch.
