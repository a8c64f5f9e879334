# Threshold dealers

## Problem

Every member burns for every dealing: 375 s at 150 members with one worker. Secrecy needs only dealers of weight `t`. The rule for values was given: weight `t`, no surplus
dealer, and an objection only for dealings above the value's last dealer. `spec/dealers.pml` checks it. Three things were open, or wrong as first stated.

## A late dealing does add burns

The first `f` of the weight withhold their dealings until the members have burned for the substitutes, and then publish them. They rank higher, so the value with them is valid and
nobody objects. Each one displaces a finished burn. Both designs were simulated with 25 equal members, 9 dealings, a burn of 2.5 s and two seeds:

| The first `f` are | Burn every dealing on arrival | Burn only primary dealings before the decision |
|---|---|---|
| Down | 23.1 s | 23.2 s |
| Connected and silent | 33.0 s | 53.0 s |
| Late | 40.5 and 43.0 s, with 7 and 8 surplus burns | 29.7 and 37.7 s, with none |

The second was chosen, because it bounds the burns: beyond the decision, a member can burn only one dealing of each primary dealer that the decision lacks or that signed two.
Its price is the second row, at most one dealing window of idle workers. The first design is `isCandidate` in place of `isPrimary` in `offerDealing`.

## What a member requires

"Every dealing that it holds above the value's last dealer" includes dealings beyond its own value, when a proposer replaces a dealer that signed two. Proposers learn what others
require only from the values of round 0, so such a dealing could fail lottery rounds until a periodic sync found it. A member therefore requires only its own first value.
This was argued, not simulated.

## When substitutes deal

| Option | Why not |
|---|---|
| When the failure detector suspects a dealer | A malicious dealer answers liveness checks. |
| The next in rank after each timeout | Faulty members that are spread over the ranks cause one timeout each. |
| All of the first `t+f` after one timeout | One silent dealer would double the traffic. |

So there are two timeouts: first the missing weight is replaced, and then all of the first `t+f` deal.

That limit was a wrong guess. It holds honest weight `t`, and 2,400 random seeds passed. After 240 trials the search found a ceremony without a key: `f` silent
dealers, and one honest candidate whose clock was an hour behind. Such a member starts on dealings of weight `f+1`, and the other honest candidates weighed `f`. With all dealers,
the other members supply that weight. Now every member may deal once the dealing window has passed, and that plan has its key after 73 s.

## Result

Simulated at 150 equal members with one worker and one seed; the 52 burns take 130 s. No member had a surplus burn.

| The first 49 | Time to key |
|---|---|
| Are honest, down, late, or deal invalid shares | 130.6 s |
| Sign two dealings, and propose wasteful values | 132.6 s |
| Stay connected and silent | 155.8 s |

After both fixes, version 3 passed 5,000 further random seeds at 4 to 13 members, about half with threshold dealers, and three searches of 480 plans at 13 members without the slow link.
The longest delay was 50 s, with a slow clock beside the `f` faulty members.
