# network-7: a network-specific NAT64 prefix reached private IPv4 hosts

**Found by** a model that tested the network, with a name whose A record is private.

**Cause.** The check knew only the two standard prefixes.

**Fix.** If an IPv6 target can embed a private host under any length of RFC 6052, the node resolves `ipv4only.arpa` and applies its prefixes. If
that fails, it uses the last result. Without one, see [links-1](links-1-failed-prefix-discovery.md).

**Cost.** One more lookup for such targets; up to 2 s for a literal IP while DNS is down.

**Test.** `TestPrivateAddressBehindNetworkSpecificPrefixIsNotDialed`.
