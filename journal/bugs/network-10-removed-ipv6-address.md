# `auto` kept a removed IPv6 address

**Found by** a model that tested the network.

**Cause.** Any peer could prove an IP, but only one that advertises its family could withdraw it.

**Fix.** A peer that has reached the family counts too. Without any such peer, an IP at which all fail stays only while an interface or a poll supports it.

**Test.** `TestDeadIPv6AddressIsWithdrawnAmongPeersThatAdvertiseNone`.
