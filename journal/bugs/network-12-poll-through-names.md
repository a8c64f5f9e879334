# `auto` found no IPv4 address among peers with dual-stack names

**Found by** a model that tested the network.

**Cause.** The IPv4 poll dialed the names, which connected over IPv6.

**Fix.** A query resolves the name, and dials only its own family.

**Test.** `TestPollFindsIPv4ThroughDualStackNames`.
