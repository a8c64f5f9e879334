# K9: conditions on reachability are false or late (open)

- **Found by:** models that tested the health conditions.
- **Symptom:** A firewall that blocks only new connections shows after up to an hour. `address_unreachable` is raised for a working name
  whose lookups take over 8 s at the peers. On overloaded cores, running members showed as `unreachable` for 41 s.
- **Cause:** Probes run on triggers, and a peer that gives up on a lookup counts as a failed probe.
- **Fix:** Not attempted.
- **Test:** `TestFirewallThatBlocksOnlyNewConnectionsShowsWithinAMinute`, an expected failure. The other two symptoms have no test.
