# K11: a ceremony beside a 1 s beacon got no key

A model saw it in a full-size run of `pacing-change`, and another reproduced it with 70 members on one core.
[record-1](record-1-beacon-overload.md) has the cause, the fix, its cost and the tests.
