# `auto` signed a backup's dead IP over the working one

**Found by** a model that tested the network.

**Cause.** A takeover signed the stored record's addresses without a probe.

**Fix.** With `auto`, a takeover signs nothing and leaves the node without an own record, so standby still ends. The search publishes, and only IPs that this process has proven. Cost: the other process's record stays for the seconds of a search.

**Test.** `TestAutomaticNodeSignsOnlyProvenAddresses`.
