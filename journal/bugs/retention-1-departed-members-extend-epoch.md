# retention-1: departed members extend epoch

- **Found by:** a model that tested the fixes of retention.
- **Symptom:** `t` departed members with stopped chain nodes made every validator serve new rounds of an ended epoch.
- **Cause:** They took it for the active one, and the fix of [network-3](network-3-former-member-has-no-addresses.md) let their rounds spread.
- **Fix:** A member stops at the end that `f+1` others state. The first fix had only that rule, so a committee that had mostly stopped its chain nodes or machines
  still went on. Now the gossip peers outside the committee can state the end too.
- **Rejected:** A majority of the peers. A third of the validators are four of a node's seven random links for 17% of the nodes, and could stop a small committee
  for good. So every dialed non-member must agree, which needs the same one honest link as gossip. A certificate of the successor proves nothing either: only the chain
  says which committee is real.
- **Cost:** If all non-members that a member dialed are malicious, and most of its peers, they can stop its signatures of clock-paced rounds. `beaconsim` demanded rounds after
  the end from members that honest non-members had told of it; it now excuses those, as it did for `f+1` members.
- **Tests:** `TestMembersWithoutTheirChainNodesContinueOnlyAnActiveEpoch`, `TestCommitteeWithoutChainNodesStopsAtTheEnd`, `TestFalseEndOfInboundPeersStopsNoMember`,
  `TestOneHonestDialedPeerPreventsFalseEnd`, `spec/ends.pml`.

**Still open.** `t` members that hear too few statements continue. `TestIsolatedMembersWithoutChainNodesStopAtTheEnd` is the expected failure. No rule can fix it while G9 holds.
Take two runs in which these members are cut off from all others, and their chain nodes make no further call. In one the chain announces nothing, or a successor that
fails, and G9 requires their rounds. In the other the successor starts. The members receive the same input in both, so they sign in both. The same holds if all who tell
them of the end could be malicious.

The other validators cannot refuse such rounds instead. After a late certificate, rounds after the end have been served, and G10 keeps them available; a signature does not show when it was made.
A lease that only new blocks renew would stop the members, and also every clock-paced beacon whose chain halts.
