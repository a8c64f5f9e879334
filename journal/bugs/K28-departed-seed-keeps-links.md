# K28: a seed outside the registry kept its gossip links

**Found by** a model that reviewed the code. A seed may have a link so that a node with an outdated registry can join, and nothing ended that link for minutes.

**Fix.** The link closes at the next tick after the node has a link to a registered validator, and that seed is not dialed meanwhile.

**Cost.** None. **Test.** `TestSeedOutsideTheRegistryKeepsNoLinkOfAJoinedNode`.
