# W3: the flood test's limit had become the dealing window

**Found by** a model that listed loosened tests.

**Symptom.** The test's flooders had stopped dealing, and its limit had then risen from twice the unflooded time to 33 s. A slowdown below the window could not show.

**Cause.** A member waits up to `dealing_window` for a dealer that answers. That is as documented, and stays: such a flooder looks exactly like a healthy dealer with a slow disk or link.

**Fix.** `TestFloodedMemberKeepsItsSpeed` has the original workload and limit: the flooders deal, and the time to key may double. With seven members it took 18.8 s against 17.8 s, in two runs.
The test with silent flooders stays beside it.

**Cost.** 45 s of CI time.
