# Standby and outbidding

Problem: a node that sees a higher record of its own must tell a lost disk (outbid) from a second instance (stand by).

- **Peers return a signature, not a nonce.** A nonce that a peer reports is unauthenticated, so one malicious peer
  could hold a moved validator in standby. A majority of three peers is malicious one time in four when a third of the
  validators are. The probed process now signs the requester's challenge and its own nonce, and one proof is enough.
- **The disk remembers which record it signed.** With only the table, a replaced machine finds its replacement's record
  at its second reboot, sees addresses that differ from its flags, and outbids a healthy node.
- **One exception to versions from the clock.** An old machine that had used `PUT /v1/node/addresses` must sign at its
  reboot to return to its flags. With the clock as version, it would send its replacement into standby. If the flags
  equal the stored ones, it now signs version + 1. After a rollback that record can be too low; a probe round and an
  outbid correct it.
- **Three instances livelocked.** A node keeps two inbound links per validator and used to evict the oldest. In random
  seeds 651 and 1970 of the first 4,000, no instance outbid a dead one for 15 minutes. In 651, four instances in a
  five-validator network evicted each other before any 10 s probe returned. The newest link is evicted now.
  `TestManyInstancesElectOne` fails without this change.
