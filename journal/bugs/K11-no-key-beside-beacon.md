# K11: a ceremony beside a 1 s beacon got no key

A model saw it in a full-size run of `pacing-change`, and another reproduced it with 70 members on one core.
[record-1](record-1-beacon-overload.md) has the cause, the fix, its cost and the tests.

**What remains.** The case has little margin. On an idle machine the key took 99 and 109 s of 170, and the beacon caught up. In six runs with most other
cores busy, it took 141 to 159 s or, once, did not come, and 24 to 71 rounds were missing 45 s later. Two of those ran 5f36c2b, and four later commits.
A slower virtual core is the likely cause, but no profile was taken, and no run waited longer for the rounds.
