# core-7: a clock step past 2157 and back crashed the node

**Found by** a model that tested the core with wrong clocks.

**Symptom.** `integer divide by zero` in the peers' budgets.

**Cause.** After March 2157, `time.Now` has no monotonic reading, so the node's monotonic time followed the wall clock and then went back.

**Fix.** In those years the clock uses `time.Since`, which reads the runtime's monotonic clock. That needs an origin with a monotonic reading, so a start after 2156 is refused with an error that names the clock.

**Cost.** Such a start must be repeated once the clock is right.

**Tests.** `TestMonotonicTimeIgnoresStepIntoFarFuture`, `TestClockThatStartsInFarFutureIsInvalid`.
