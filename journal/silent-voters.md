# Silent voters and G12

## Problem

A value's holders are asked [in waves of a bounded size](repair-by-bitmaps.md). Malicious members can give entries to one honest member just before its first prevote, prevote the same
value, and answer nothing. With the `f` others withholding their votes, every proposal needs those entries, and every voter too. No test covered that above 43 members.

## What `TestSilentVotersFailNoLottery` found

| Hidden entries | Members | Result |
|---|---|---|
| `f` complaints | 150, 300 | Round 1 decides. Each member that obtains them prevotes the same value and becomes a holder, so they spread exponentially. |
| `f/2` dealings, and `f` false sources | 150 | **The first lottery failed with an honest winner,** in one seed of four. Some voters had the dealings too late. |

I expected the waves of lists to be the cause. It was the dealings themselves: the exchange gives each to one source at a time, and the silent ones held the requests.
A voter now also asks the lottery's winner, once and outside the exchange. All four seeds at 150 and one at 300 then decide in the first lottery, with every prevote within 0.25 s. The cost is one
duplicate reply of up to 500 kB per lottery.

**Not shown:** 512 members need over 13 GB in the simulator. One reply holds only 15 of their dealings, so a voter that still lacks more can fail a lottery there.

My first version of the test passed at 400 and 512 members. Its dealings reached the victim too early, and at 512 only 18 of 170 complaints existed in time. The test now checks that the victim
prevotes the malicious members' value.
