# pacing-1: steal time paused and escalated the burn

**Found by** `TestLateMembersDoNotEscalateOnFreeCores`, in one CI run on a virtual machine. All four members escalated at speeds of
0.67 to 0.77, on ten cores of their own.

**Cause.** Both the child and the policy took all lost time for a competitor's.

- The child counted a gap of 600 µs as a preemption. Pinned to part of a busy machine, it then paused for at least 10 ms. In 13 probes of
  1 s on free cores, steal time was 2 to 11% and the time in the run queue at most 1%. Yielding children slept up to 121 times, others up to 45.
- The policy expected normal priority to recover the loss, although no priority in the guest does.

Steal time was not recorded in the failed run, so this cause is inferred for it.

**Fix.** A gap counts only with an involuntary context switch. The speed at normal priority is estimated from the share of the
node's busy cores that the hypervisor left in the last window.

**Cost.** One `getrusage` per 250 µs of burn, which counts as burn, and two reads of `/proc/stat` per window. A job of 200 ms in another
scheduling group took 209 to 215 ms beside the child, and 210 to 212 ms before (five jobs each).

**Tests.** `TestStealTimeCausesNoEscalation`, and the case `steal time` of `TestOnlyRepeatedPreemptionIsContention`. Both fail without the fix.
The test on real processes is unchanged.
