# One list of health conditions

**Problem.** `status`, `doctor`, `/readyz` and the alert rules each had their own rules, all over local ceremony state. None
looked at the beacon, at a commit in progress, or at what peers hold, so a node said OK with a stalled beacon, a hung
disk or an announcement that nobody shared. The tests fed each rule its inputs; none started from a fault and asked what
the operator would see. `test/health` now does.

**Evaluation.** One table of rules runs every 5 s and on every read, so no reader sees stale state. One evaluation takes
0.07 ms at 2,000 validators and 150 members. Caching between ticks was not needed.

**Peers' facts.** A report goes out when a link opens and when it changes, so it adds no idle bytes. Periodic reports were
not built. Counting only dialed peers resists chosen inbound links, but a seed of a small network has few; inbound
peers therefore vote until four dialed ones report.

**Probes.** One probe sends 8.0 kB and receives 7.4 kB (a node's byte counters around `doctor`, three times). Every 30 s
that would be 270 B/s, against about 100 B/s of idle gossip; hourly it is 2 B/s, and as much again for probing others. So
probes run on triggers. A firewall that blocks only new connections then went unnoticed for an hour, so [one peer now connects](bugs/K9-false-and-late-conditions.md) in between.

## What the tests and screenshots corrected

| First version | Result | Now |
|---|---|---|
| A probe is a handshake. | A path that drops packets above 1,450 bytes passed. | 1,500 bytes of padding each way: 32 s. |
| A probe without answers fails if connections have timed out. | With 25 nodes every link stalls in its first sync, the *peer* times out, and this node sees only resets. Nothing was raised. | It fails if links keep being replaced: 42 s. |
| Always two failed probes. | A new firewall rule showed after 41 to 47 s, but in one of ten runs not within 60 s. An idle connection needs up to 45 s to time out. | One probe suffices after a timeout. |
| A member is reachable while connected. | Paused members acknowledge packets, so the 60 s receive timeout came first. | An overdue heartbeat counts, and the delay is 15 s instead of 20: 53 s. |
| Every timeout waits 20 s, because a replayed epoch is timed out until its certificate arrives. | The page said "OK: epoch 1 timed out". | Only a timeout that the process did not witness waits. |
| `tuvara_pacer_escalated` is the pacer's flag. | The flag outlasts the burn by two minutes, and its alert fired on 7 of 16 healthy nodes. | It also needs a running job. |

The tests had three mistakes of their own. The packet filter also dropped Prometheus's scrape, and now exempts the API port.
The healthy network had a 6 s ceremony timeout, no more than its two windows and one round timeout per agreement, and one
of 58 epochs really failed. It now announces at the same rate with an 18 s timeout. Two of the next three runs failed
too, for another reason: the test announced to one node after another, and each call took 1 to 2 s, probably on a
contended disk, so members learned of the ceremony near its deadline. It now announces in parallel, as separate chain
nodes do. It still requires every key, a round of every epoch, and no condition or alert.
The timeout is [6 s again](member-problems.md#the-healthy-networks-6-s-timeout).

## Review before the second release

A model that wrote none of the code [read it](gossip-standby.md#review-before-the-second-release). Tests that their authors had changed:

| Test | Judgement |
|---|---|
| `TestViewsSayWhatTheNodeWaitsFor` | **Weaker; restored.** No test checked the `ATTENTION` label any more. |
| `TestHealthyNetworkRaisesNothing` | The ceremony timeout went from 6 to 18 s after a failure. Accepted: a round's base timeout is 2 s, two members are offline, and no guarantee promises 6 s. The log shows overload, but **the cause of the miss is unconfirmed**. Parallel announcements change no assertion. |
| Large-packet loss | As strict: only the API port is exempt. |
| Alert cases, `deploy/*_test.go` | Replaced by alerts that must fire in a real Prometheus. These are matched by `code`, so no test pins the names of the condition alerts. |
| Status page | Not reviewed. |

## Audit of the third release

A model that wrote none of this code found one read in the evaluation that waits for a commit. When peers reported an unknown epoch, the node
looked for it on disk, and that read blocks while the epoch's own announcement is being synced. So a disk that stalled in that commit hung
health, status and metrics, instead of raising `disk_stalled`. The existing scenario stalled a registry commit first, and missed it. The
evaluation now reads only the plan; the scenario `hung-announcement` covers it.
