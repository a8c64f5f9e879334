# K9: conditions on reachability are false or late

- **Found by:** models that tested the health conditions.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `address_unreachable` for a working name whose lookups take over 8 s at the peers | A probe had 8 s for the lookup and the dial, while a real dial allows 30 s for the lookup alone. | A full-size probe of a name gets those 30 s at both ends. The probes of standby keep their timing. | `TestCheckReachabilityWaitsForLookupAsLongAsADial` |
| A firewall that blocks only new connections showed after up to an hour | Probes ran on triggers, and such a firewall causes none. | One peer connects about every 30 s. If it fails, eight peers probe, and their failure raises the condition. | `TestFirewallThatBlocksOnlyNewConnectionsShowsWithinAMinute`, `TestConditionAppearsAndClears/stateful-firewall` |

- **Cost:** One handshake per node and 30 s at each end. From the measured 15.4 kB of a probe by three peers, an idle node sends about 170 B/s more.
  If lookups hang, each of the two failed probes takes 30 s instead of 8 s, so the condition can take over a minute.
  `doctor` waits at most 25 s for a probe, and then grades the previous one. A peer of an earlier release still gives up on a lookup after 8 s.
- **Check:** Without the check every 30 s, `stateful-firewall` fails: no condition appears within its minute.
- **Open:** On overloaded cores, running members showed as `unreachable` for 41 s. They lacked the announcement, so they never dialed,
  and the restarted node's fallback dial waits twice its measured dial time, up to 28 s in all. Six runs with starved processes gave at most 10 s. With four peers paused for 7 s,
  one of six runs showed three other, running members as `unreachable` for 15 s. The delay was left, because it prevents duplicate handshakes in an [overloaded start](../mesh-dialing.md).
  `TestSlowPeerDoesNotDelayFallbackDialToAnother` is the expected failure.
