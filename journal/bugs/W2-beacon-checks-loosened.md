# W2: the simulator's delivery check was loosened

**Found by** a model that read the history of the tests.

Any blocked link disabled the timed check of clock-paced rounds, and a mesh that closed during a wait for clocks removed the limit. The check covers
the largest connected set of signers, and the second case has a limit of 60 s.

**Not changed: the wait of 20 s after a start.** It applies when at most `f` peers, or no majority, confirm a member's time. That member sees the same
as one whose clock is ahead and whose first connections are malicious. If it signed, `f` liars would hold `f+1` partial signatures of future rounds,
which is the threshold of a committee of `3f+1`. So the limit of 30 s stays for exactly those cases, and
`TestFirstPeersCannotConfirmClockThatIsAhead` requires the wait.

**Seeds 151 to 750.** Two chain-paced ones failed before the fix of [rounds-1](rounds-1-relays-stop-after-restart.md). That gave them other
schedules, which pass; neither cause was changed.

| Seed | Violation |
|---|---|
| 217 | G9: a round was verified after 8.5 s, when a cancellation had resumed its epoch, and then waited for commits of up to 7 s. |
| 430 | G8: most members' clocks had been two hours ahead, so a retired epoch had a future round. They kept dialing each other, by reading for the rounds below it. |
