# K28: a seed outside the registry kept its gossip links

**Found by** a model that reviewed the code. A seed may have a link so that a node with an outdated registry can join, and nothing ended that link for minutes.

**Fix.** The link closes at the next tick after the node has a link to a registered validator, and that seed is not dialed meanwhile.

**Cost.** None. **Test.** `TestSeedOutsideTheRegistryKeepsNoLinkOfAJoinedNode`.

That closed only links that were dialed to a seed as such. A random or parent dial that completed after the seed had left kept its link. With departing seeds
restored to the test of departed members, as `TestSeedsThatLeftTheRegistryDeliverRoundsAndAreDisconnected`, version 1 failed in 2 of 3 runs. Now every outbound
link to such a seed closes, and 9 of 9 runs passed. `TestSeedThatLeavesTheRegistryDuringARandomDialKeepsNoLink` fails without that.
