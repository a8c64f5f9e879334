# `auto` kept the addresses of an earlier `PUT` or configuration

**Found by** a model that tested the network.

**Cause.** The tracker ignored names and other ports when it compared its result with the record.

**Fix.** Such an entry starts a search, which publishes the proven IPs.

**Test.** `TestAutomaticNodeSignsOnlyProvenAddresses`.
