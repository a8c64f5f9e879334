# Heartbeats and broken connections

## Problem

A member has 149 links and one core, and an idle node's gossip links should cost about 100 bytes per second at most.
So heartbeats must be rare. Yet frames must flow again within seconds of a healed partition.

All figures are from a shared, heavily loaded 32-core machine.

## Cost of heartbeats

150 processes on loopback, 60 s idle, three alternating runs: `go run ./mesh -systems tuvara -idle 60s` in `bench/`, with
the flags below. Loopback has no device interrupts, so a virtual machine with a network card pays more per packet.

| Option | Flags | Share of a core per member |
|---|---|---|
| Every 5 s, a timer per link | `-ping 5s -timer-per-link` | 1.15%, 1.02%, 0.96% |
| Every 5 s, one timer | `-ping 5s` | 0.41%, 0.38%, 0.36% |
| **Every 30 s, one timer, skipped after any frame** | | 0.081%, 0.088%, 0.077% |

One timer alone gains a factor of 2.7, and the longer interval alone 4.7. A heartbeat gets no reply: the round-trip time
comes from the kernel, and the clock sample rides in the heartbeat. By calculation, a heartbeat and its acknowledgement
are 166 bytes with Ethernet and IPv4 headers, so 8 idle links send 44 bytes per second. The first version used 20 s.

Go enables TCP keepalive at 15 s by default, which would have sent more packets than the heartbeats. It is off.

## Recovery after a partition

With rare heartbeats the receive timeout is long (60 s), so a connection survives a shorter partition, but sits in TCP's
retransmission backoff. `TCP_USER_TIMEOUT` closes it instead, at no cost in packets.

Two mesh services ran in a network namespace. nftables dropped all packets, and one frame was sent at the start of the
partition. The table gives the time from the heal to the next frame received, over five runs each.

| Partition | Receive timeout only | **With `TCP_USER_TIMEOUT` of 10 s** |
|---|---|---|
| 7 s | 6.5 to 6.9 s | 4.2 to 4.7 s |
| 15 s | 11.8 to 12.4 s | 0.1 to 0.7 s |
| 30 s | 23.7 to 25.7 s | 0.0 to 2.8 s |
| 120 s | 0.3 to 9.6 s | 0.1 to 2.8 s |

The price: an outage of over 10 s with data in flight costs a new handshake and a synchronization, and so does a receiver
whose window stays shut for that long.

## Suspension during the burn

By calculation, 165 connections exchange 4,100 heartbeats during a 375 s burn, each with an acknowledgement. On virtual machines
behind a tunnel, packets are a large part of what a one-core member loses.

A longer interval for all connections was rejected: it would delay the detection of every failure, and proxies with an idle
timeout of a minute would close idle connections all day. Instead a burning node's heartbeat suspends both ends for 2 minutes.
In virtual time one connection then made 165 writes in 200 minutes, where the interval of 30 s gives 800.

The price is that a silent failure of one peer goes unnoticed for minutes unless something is sent to it. A failure of the
node's own link affects all connections, so the first timeout sends a heartbeat on each.
