# system-11: a slow A answer left only unusable IPv6 addresses

**Found by** a model that tested the system's limits. With an A answer 0.7 s after the AAAA answer, an epoch got no key.

**Cause.** The second lookup was cancelled 500 ms after the first answer.

**Fix.** The two families race, each with its own lookup. A node's probe of itself, which needs a list, waits 3 s for the second answer.

**Cost.** A failing dial lasts until both lookups end, and tries up to four IPs per family.

**Test.** `TestDialUsesLateAnswerAndDoesNotWaitForUnneededOne`.
