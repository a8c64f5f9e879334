# Handshakes and their limits

## Two round trips

Both ends need the peer's process nonce and chain ID, and the dialer needs to know that it was admitted. In TLS 1.3 the
client finishes before the server has seen its certificate, so a hello frame after the handshake would have cost a third
round trip. Instead the nonce is in the certificate, the chain ID in ALPN, and the dialer's claimed ID in SNI. A test in
virtual time asserts exactly two round trips. The price is that the dialer's ID is visible on the path.

Staggered attempts on several addresses can both complete, and the two ends could then keep different ones. The client
certificate callback runs after the server is authenticated and before the client's last flight, so it lets exactly one
attempt through and makes that one uncancellable. `VerifyConnection` cannot do this job: it runs before the server's
signature is checked.

## Floods

Figures are from a shared, heavily loaded 32-core machine, with `go test ./test/discovery -run Flood -v
-discovery.flood=30s` (15 s for the second row). A registered peer reconnects in a loop.

| Design | CPU of the flooded node | Peak RSS |
|---|---|---|
| 512 handshake slots, each held for at least 1 s, shared fairly between sources | 35% of a core | 102 MiB |
| Plus a budget per validator, checked at SNI and charged after authentication | 49% | 23 MiB |
| Plus at most 2,048 accepts per second | 25% in a first run of 15 s, later 37% and 38% | 24 MiB |
| **The same at 1,024 per second** | at most 28% over five flood patterns and three runs | at most 39 MiB |

Wrong guesses:

- That bounding handshakes bounds memory. The flood's handshakes succeeded, 250 per second, and nothing bounded the
  connections that resulted.
- That refusals are free. The per-validator budget made CPU use worse, because a faster refusal lets the flooder come
  back sooner. Only a limit on `accept` bounds it.

512 accepts per second also passed. It was not chosen because a full backlog of 4,096 would then delay an honest dialer
by 8 s of its 10 s timeout. Even 1,024 costs something: beside 2,000 stalling clients, a mesh of 12 formed in 0.6 to 1.1 s,
against 0.2 to 0.4 s at 2,048.

At 1,024 the request flood still exceeded its limit of 8.0 CPU-seconds in 20 s under load, with 8.5 and 10.1. A profile
showed `accept` and refused handshakes, so a rate refusal now waits 250 ms; that flood then cost at most 4.9 in two runs.
This helps only against a peer that waits for its refusal. Parallel dials still cost the full accept rate.

## Real networks

Four faults had one cause: every test dialed literal IPs on loopback, with the default cryptography. One timeout covered the
lookup, the connect and the handshake; the listen IP was always the source; NAT64 addresses counted as private; and only X25519
was offered. `test/connectivity` now has real processes for each.

`net.Dialer` resolves and races address families by itself, but its race ends with the TCP handshake. It would accept a stale IP
at which another validator or a proxy answers, so it only opens single connections here. `chain.IsPublicIP` keeps rejecting NAT64
addresses: it also validates address records, which nodes of both versions must judge alike.

## Overload

40 members on 0.06 cores made 22 to 28 dials per pair and got no key. A member's 39 handshakes together need more than the
fixed 10 s, so most expired after their cryptography had been done, and were repeated. The mesh simulation has no CPU time, and
could not show this. `TestOverloadedCommitteeGetsKey`; without the quota it takes 7.2 to 9.3 CPU-seconds:

| Step | Key after | CPU-seconds | Dials per pair |
|---|---|---|---|
| The timeout is 30 s plus eight times the lag of the process's timers | none in 450 s | | 18 dials on the one member sampled |
| Gossip's and the ceremony's timeouts follow the lag too; raw system calls | 265, 275, 247, 279 s | 15.6, 16.3, 14.5, 16.6 | 1.44 to 1.77 |
| **The fallback delay grows steeply with dial times above 1 s** | 377, 314, 258, 235 s | 22.0, 18.2, 15.1, 13.7 | 1.08 to 1.18 |

After the first step a profile showed about 30% of the CPU time in gossip's handshakes. Only the last two runs of each row ran
side by side, on a core without other work. The first two of the last row shared their cores with a simulation. The Go runtime's
monitor thread had 18% to 31% of the CPU time in the profiles under the quota.

The lag of the own timers was chosen over the duration of past handshakes, because a peer can inflate the latter. The bound of
96 concurrent dials has no effect at this size; it is for committees of several hundred.

## Mutations of the connection budget

A model that had not written the change to this test reviewed it.

**7fc6427, the budget test: equally strict, and it hides no fault.** Sequential dials would refill the budget during
each delayed refusal, so the change is needed to keep the exact expected count.

| Mutation | Old test | New test |
|---|---|---|
| None, 10 runs | passes | passes |
| No charge; charging the claimed identity; one budget for all; double rate; burst plus one | detects each | detects each |
| No `hasToken` check before the handshake | misses | misses; the new `TestRateRefusalIsDelayed` detects it |
| The result of `spendToken` is ignored | misses | misses |

The last row is a gap in both versions: neither covers concurrent handshakes that all pass `hasToken` for the last token.

## Review at c913189

A model that wrote none of the code [read it briefly](agreement.md#review-at-c913189). It found these sound, with excerpts of Go 1.26.8's `crypto/tls` and `crypto/ed25519`:

- **Identity key.** It signs TLS transcripts (which start with 64 spaces), one DER certificate (0x30), and messages under
  distinct, zero-terminated `tuvara/` tags.
- **crypto/tls.** `VerifyConnection` runs before the peer's signature is checked. The transport spends a validator's
  connection budget only after the handshake, and resumption is off.
