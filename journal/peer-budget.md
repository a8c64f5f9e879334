# One budget per validator

## Cause

There were four limiters: for connections, gossip, ceremonies and the beacon. Each charged only what its handler saw, after
decoding. Heartbeats, replies, failed decodes and mesh reconnects reached no handler and were free. Each limit was also per
peer only. Gossip alone allowed a peer 1,000 signature checks per second, and a send queue held 32 MiB, so 49 peers could take
several cores and 1.5 GiB.

The flood test missed this because it had one flooding peer, which read its replies and sent no heartbeats.

## Size of the budget

These options were compared by calculation. 49 peers at a quarter of a core leave each 5 ms per second, while one honest peer
may have to serve a whole transcript or address table, which costs seconds.

| Option | Why it lost |
|---|---|
| One bucket per peer, burst 2 s | 49 bursts are 98 s of a whole core. |
| One bucket per peer, burst 100 ms | 64 MB of dealings from one peer take 80 s on an idle node. |
| A shared reserve that goes to whoever asks first | The fastest flooding peer takes all of it, and an honest debtor none. |
| **100 ms per peer, and a shared 4 s whose refill repays all debtors equally** | The bursts of 49 peers are 9 s. |

Verifying the first valid copy of a message is not charged, since each author's messages are bounded. Otherwise an honest peer
that relays a malicious member's messages would exhaust its own budget.

## Other costs of the same kind

Found by reading the receive path for work that precedes or bypasses a frame:

- A peer could send most of a 4 MiB frame and stop, which is 196 MiB for 49 peers. Frames above 512 KiB now need one of four
  slots. Closing the largest or oldest incomplete frame was rejected, because peers can keep theirs just smaller or younger than
  an honest one. Malicious peers can still delay a large frame for minutes, so the protocols keep theirs below that size.
- A peer could split a frame into one TLS record or TCP segment per byte, insert key updates, or stream into a connection that
  is draining before its close. The socket now charges each record and each read.
- A peer could cause a dial per second by changing its address. Outbound connections are charged too.

A wrong guess was that a connection costs 2 ms. 49 peers whose malformed gossip frames closed each connection then took 32% of a
core, against at most 23% for the ten other patterns. It is now charged 5 ms.
