# Slow connections stay open

## Problem

At 512 members, those on thin links had up to 240 connection timeouts, and at 2 Mbit/s the release had 439 to 637. Each reconnection starts a sync, which
adds to the load. Three rules closed connections that were only slow:

| Rule | Why it hit a live peer |
|---|---|
| `TCP_USER_TIMEOUT` of 10 s | A full router queue also drops retransmissions. TCP doubles their interval, so six losses are 10 s. |
| The same timeout | Linux applies it to a closed receive window, although the peer answers every probe. |
| 32 MiB of backlog above 128 KiB per connection | One reply of 512 KiB to each of 86 peers reaches it. After the power loss at 1,000, every peer asked. |

## Silence

The 10 s exist so that a connection does not sit in TCP's backoff after a [partition](heartbeats.md#recovery-after-a-partition). So they stay for a free path, but the node
now applies them itself, from `TCP_INFO` at its 5 s tick. On a congested path it waits for the receive timeout of 60 s. A closed window owes no reply, so it is no silence.

The evidence for congestion took three attempts, against two tests on real sockets: 150 connections that share 0.5 Mbit/s, and a cut link beside a closed window.

| Evidence | Result |
|---|---|
| The round trip is 100 ms above its minimum, on this connection or on most that made progress in the tick | Congested connections still closed. A retransmitted segment gives no sample, and a backoff outlasts the queue. |
| Plus new retransmissions, and the verdict lasts until the peer answers | **The cut connection stayed open.** In its first tick it had a recent segment and retransmissions, so it was its own evidence. A partition of a busy node would have looked alike. |
| **Plus: a connection in backoff, or with a closed window, is evidence for nothing** | Both tests pass, 5 of 5 times with the cap below and 5 of 5 without. Both fail on the old code. |

Not closing has a cost that I had not expected. With the old repair, 48 members at 0.35 Mbit/s had the key after 70 s with 81 timeouts each, and **had none after 90 s** with the first
attempt: a close also discards stale replies, and ends the backoff. So `TCP_RTO_MAX_MS` caps the backoff at 3 s, and the stale replies went with the new repair.
At 0.5 Mbit/s the last key came after 10.2 s before, 10.1 s without the cap and 9.4 s with it, in one run each.

What remains:

- Kernels before 6.15 have no cap. There a partition that begins during congestion can delay a connection by up to 60 s.
- A peer whose download is full can lose a first segment six times, while this end has seen no sign of a queue. That still closes after 10 s. A frame that announces congestion
  would have to pass the same queue, and the receivers' windows now keep that short, so I did not add one.
- Peers can fake congestion, which makes the timeout 60 s.

## Backlog

A request is answered only below 128 KiB of backlog, so honest traffic stays within that plus one reply. That much no longer counts against the shared 32 MiB. The bound for `f` peers
that do not read rises from 38 to 63 MiB at 150 members, and from 74 to 240 MiB at 1,000, if each can get a reply of the largest size.

Refusing all requests above a total would keep the old bound. I rejected it on paper: 42 peers that read slowly could then deny every honest request, and no rule tells them from thin links.
The four slots for frames above 512 KiB are unchanged, because no honest frame is that large.
