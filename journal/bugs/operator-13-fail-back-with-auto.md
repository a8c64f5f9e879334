# A fail-back with `auto` published the machine's former IP

**Found by** a model that tested the operator's tools.

**Cause.** That of [network-5](network-5-auto-signs-stale-ip.md).

**Fix.** The same.

**Test.** `TestAutomaticNodeSignsOnlyProvenAddresses`.
