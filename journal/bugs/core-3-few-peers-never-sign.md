# core-3: a restarted member with few peers never signed a clock-paced round

**Found by** a model that tested the core, on real processes.

**Symptom.** Exactly `t` members ran, and two were connected only through the third. One of them restarted, and the beacon stopped. All clocks were right.

**Cause.** The wait of 20 s for the peers' clocks began only with `min(f/2+1, 4)` peers.

**Fix.** For signing, one peer begins it. The minimum never stopped `f` malicious members, which are at least that many. Pruning keeps it, because two honest clocks with one error suffice for a loss there.

**Cost.** A member whose clock is ahead signs early after 20 s if most of its one to three peers claim the same time, as it did with four.

**Test.** `TestOnePeerConfirmsTrueTimeForSigningAfterRedialTime`.
