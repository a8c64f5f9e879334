# ceremony-2: old heartbeats turned a correct clock back

**Found by** a model that tested the ceremony. A model that recorded clients' requests saw the same cause as false `clock_skew` conditions of up to 38 s (record-1).

**Symptom.** A member got its announcement 5 s after the deadline, confirmed, and gave a timed-out epoch a key. All clocks were right.

**Cause.** Its connections had been held unread, and each first heartbeat counted as the peer's clock without a confirmation. Three more paths took a delay for a clock:

- The check of a reply allowed the excess round trip, but the error can be half a round trip more. A reply that failed it counted with its whole delay.
- So did the late reply of a peer that was really behind, by any amount.
- Several requests could be outstanding, so an old reply passed for that of the newest request.

**Fix.** Each connection has one outstanding request, and its estimate carries the uncertainty of the reply. `GetConfirmedClockOffset` returns the possible offset that is
closest to 0, and only that corrects the ceremony's clock. An unconfirmed heartbeat counts only if it is past the deadline. Beacon rounds, aborts and pruning must
not come early, so they keep the lower bound.

**Cost.** A member whose clock is ahead takes part one round trip later.

**Tests.** `TestUnconfirmedOffsetsDoNotTurnClockBack`, `TestLateFramesProveNoClockThatIsBehind`.
