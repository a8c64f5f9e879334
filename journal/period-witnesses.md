# Deleting the period witnesses and the ends according to peers

## Problem

Three mechanisms of the epochs' service inferred facts from peers. Four of its callbacks reached up into `internal/operator/health` through closures,
which the layer linter cannot see. None of the three facts is decidable, so each fix moved a boundary instead of removing it: the reports K5, operator-11,
ends-1, retention-4 (three fixes, still open) and period-3 (open) are all about one number that version 1 does not sign.

## What each mechanism gained, and what it cost

| Mechanism | Gain | Cost | Now |
|---|---|---|---|
| Witnesses, attestations and verdicts on a version 1 epoch's period | A node with a wrong network file served 503 instead of wrong due times, and could correct the file without emptying its directory. | 5 index tags, 3 keys, 3 report fields, 2 polling loops, 3 callbacks. A node that stored an epoch late served no due time before a witness agreed, for ever if all were lost. A lying majority of its dialed peers could make an epoch 503. | The stored period, or the file's. `network_mismatch` reports a difference. |
| Time of an announcement, by the peers' clocks | The beacon knew when it might lack an epoch, and then asked for the end. | 2 tags, and a poll of the peers' clocks in each announcement and each second until the start | Nothing reads it: the plan's end is the end. |
| "Ended on peers" | A replaying node did not begin to burn for an epoch whose successor it had yet to replay. | 2 majority rules with objectors, 1 report field. Peers could keep a member from obtaining the share of the active epoch. | The node burns for the active epoch of its plan, and stops when it has replayed the successor. |

The deletion removed 718 lines of product code and added 77.

## Options for the network file's period

| Option | Result |
|---|---|
| No pin: a changed file applies to later announcements | Rejected. The second release did that, and it is how the periods of one network came to differ. |
| Pin at the first start, always | Tried first. `TestDatabaseOfSecondReleaseOpensWhole` shows the fault: one start of an old database with a mistaken file would pin the mistake, and the right file would be refused. |
| Pin, unless the last version 1 epoch of an unpinned database has another period | Chosen. It needs only the node's own disk. |

A directory that 32be1b4 left disputed takes the file's period at its first start, for the epochs that were never confirmed, in one commit with the pin.

A peer of 32be1b4 needs `beacon_period_seconds` in the gossip report and in each reported epoch, also in the member report. Without the three witness fields, it counts
this node as a witness of every epoch that it reports, and serves an epoch that the report has dropped. So only those fields stay.

## Who finishes a ceremony after its epoch has ended

A slow member must finish its burns even if the chain has moved on. A replaying node also deals, between the announcement and the certificate, and must not.
The peers' reports told the two apart.

| Option | Result |
|---|---|
| Whoever dealt before the outcome finishes | A replay burns in full for every epoch whose deadline has not passed. |
| The same, unless the epoch was already superseded | Tried first. It helps only a replay out of order, and chains replay in order. |
| Whoever the certificate lists as a dealer finishes | A member with an empty disk would burn for all retained epochs. |
| This process dealt, and the certificate lists it | Chosen. The second half is signed proof. |
