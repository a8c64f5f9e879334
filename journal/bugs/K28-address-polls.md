# A poll without a winner repeated, and lying seeds choose a first address

**Found by** a model that read the journal and the documented limits.

**Cause.** Every search ran both polls, each with up to 256 dials, and a node without a proven address searches every 30 s.

**Fix.** A large poll without a winner backs off, for up to 4 minutes. An asked validator that gives another answer on a new outbound link
permits one poll at once. Permitting it for any report undid the backoff, because an unreachable node dials a new peer every 12 s.
Cost: an IP that changed on the small side of a partition can be published up to 4 minutes after the heal.

**Test.** `TestPollWithoutWinnerBacksOff`.

## Lying seeds

**Cause.** While only the seeds answer, their majority counted as a poll's winner. They could then pass the probe of a false IP by dialing the true one.

**Fix.** That IP is published only if the node's own dial of it completes a handshake with this process, which no peer can forge.

**Cost.** Behind a router without hairpin NAT, the first address waits for a poll's winner: over a third of the registry must answer, or about half of
more than 256. A new network in which too many validators are behind such routers needs `--advertise HOST:PORT`.

**No fix exists** for seeds that run a TCP proxy to the node and report its IP. Every packet is then the same as behind a NAT router with that IP, and the
node does answer there. Unsigned addresses of further witnesses, supplied by the seeds, were rejected by reasoning: the seeds can proxy those too.

**Tests.** `TestLyingSeedsCannotChooseFirstAddress`, which fails without the fix, and `TestNodesWithoutHairpinNATGetFirstAddressesFromAPoll`.
