# K12: a burst of releases multiplied the requests

A model that measured the beacon released 120 rounds at once with `f` members paused, which took 54 s.
[record-1](record-1-beacon-overload.md) has the cause, the fix, its cost and the tests.
