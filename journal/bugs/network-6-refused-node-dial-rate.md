# network-6: a refused node made 24 dials per second

**Found by** a model that tested the network, with a validator that had left the registry.

**Cause.** Each of 10 failures drew a delay, the least one won, and then all dials started again.

**Fix.** Failures share one delay, and a tick resets the backoff only if nothing has failed since the last one.

**Cost.** A missing link can wait for the whole documented 5 s. **Test.** `TestRefusedNodeBacksOff`.
