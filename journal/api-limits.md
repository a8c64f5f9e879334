# Room in the API for the chain

**Problem.** The listener accepted 512 connections and let the rest wait. 512 keep-alive beacon readers therefore locked
out the chain's `PUT` and `/livez`. The tests had checked that each limit holds and each timeout fires, but never who
gets service at the limit. Three more pools had the same fault: 64 event subscriptions, 8 concurrent scrapes, and 2
transcript exports. The registry and the address table had no limit at all.

**Options.** Only the last was built; the others fail by design.

| Option | Why not |
|---|---|
| Reserve connections for the token | The token is in the request, which arrives after the accept. Readers that send nothing would fill the reserve. |
| Limit connections per IP | The chain node and a reverse proxy both come from loopback. |
| A second listener for the chain | An option that operators must know about. |
| Shorter idle timeout | Busy readers, and those that wait for a round, are never idle. |
| Always accept, and evict | Chosen. |

Eviction is by accept order, not by last use: 512 busy readers would make a new connection the least recently used
within milliseconds, before its header is read. A minimum lifetime of 250 ms does the same against readers that reconnect.

**Result.** One node with a registry of 20,000 validators; 2,000 connections each request `/v1/validators` and read nothing.
Three alternating runs on three shared cores:

| | `/livez` | Peak resident memory |
|---|---|---|
| 847ca2c | no reply in 10 s | 496, 537 and 3,730 MiB |
| Now | 0.76, 0.76 and 0.78 s | 107, 108 and 113 MiB |

The 0.76 s is three minimum lifetimes, for the 1,488 connections ahead in the kernel's backlog.

**Cost.** Two readers without the token that do not read could deny one large route to other such readers, until [K27](bugs/K27-gossip-and-transport-slots.md).
Replies up to 64 KiB release their slot before they are sent, so this cannot affect a scrape or the status page at 150 members.
