# network-13: drops on the host's own queue close congested connections

**Open. Found by** a model that ran the [reproductions](../reproductions.md), in `slow_uplink`.

**Symptom.** One of 150 members shapes its own upload to 512 kbit/s, with a tail-drop queue of 64 kB. It gets its share after 11 s, but 28 to 35 of its
149 connections time out in four runs, and are dialed again. One run ended with the condition `address_unreachable`.

**Cause.** The member pushes its dealing to all peers at once, which fills the queue for 24 s. When the host's own queue drops a segment, Linux counts it as unsent and
probes every 0.5 s, without a backoff. After `tcp_retries2` probes, 15, it closes the socket with `ETIMEDOUT`, whatever `TCP_USER_TIMEOUT` says. Those sockets have unsent
bytes and no unacknowledged segment, and the node's [own rule](../slow-connections.md) closed none of them.

| Variant, one run each | Timeouts |
|---|---|
| The same queue on another device, as on a router | 0 |
| The host's own queue, with `tcp_retries2` at 200 | 0 |

The earlier tests all had the queue on a router.

**Why it stays.** No socket option sets that count. Pushes that wait for the upload window would keep the queue short, but the window needs round trips to grow, in every
ceremony of up to 170 members. No code was tried.

**Test.** `connectivity.TestCongestedOwnDeviceClosesNoConnection`.
