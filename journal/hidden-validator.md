# A validator behind a sentry

## Problem

A validator that advertised only its sentry still dialed from its own IP, so every peer listed it. Its lookups also showed it to the name
servers of any peer that advertises a name.

## Where an IP can leave

| Path | Rule |
|---|---|
| Dials of every kind: mesh, gossip, transient, probes of peers and of the own address | All pass `Transport.dialPeer`, which uses the proxy and never falls back. |
| Lookups of peers' names, and of `ipv4only.arpa`, which a peer's IPv6 address can trigger | All pass `lookUpName`, which refuses. The name goes into the SOCKS5 request. |
| The default of `--advertise`, and `auto`, which tries the interfaces' IPs | The node refuses to start. |
| Gossip's greeting, which tells a peer the IP that its connection came from | With a forwarder on the validator's host, that is the validator's IP. A node with a proxy reports none. I found this one only by reading each use of the remote address. |

## Options

- **Names by DNS over TCP through the proxy** would keep the check against private IPs. But the resolver in `resolv.conf` is usually local, and means nothing on the sentry.
  So the proxy resolves, and the recipe blocks private ranges there.
- **A warning instead of the critical `address_unreachable`** for every node with a proxy. That condition hides others, such as `quorum_unreachable`, so a permanent one would hide them
  for ever, and a broken sentry would raise no alert. `--no-inbound` states the intent instead, and also serves a node without a proxy.

## Checks

The reproduction of the fault passes: 0 of 6 peers list the validator's IP. The guide's recipe ran as written through a ceremony of 7, with Dante 1.4.2 and socat 1.7.4, once
and outside CI. Its first version failed there, because socat listened on all addresses.
