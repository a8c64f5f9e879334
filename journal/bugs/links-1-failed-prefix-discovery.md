# links-1: a failed lookup of `ipv4only.arpa` blocked public IPv6 addresses

**Found by** a model that tested the fix of [network-7](network-7-nat64-private-target.md). With names only in a hosts file, an epoch got no key.

**Cause.** Without a known prefix, a name was refused if any of its IPs could embed a private host, as 5% of all do.

**Fix.** The node then refuses only an IP that embeds one of that name's private IPv4 addresses.

**Cost.** Up to 4 s per such dial while name servers are silent. Where discovery never works, a peer that knows the prefix can still name a translated address.

**Test.** `TestFailedPrefixDiscoveryExcludesOnlyTranslatedPrivateAddress`.
