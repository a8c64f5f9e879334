# A brief failure of the active process's address ended standby

**Found by** a model that tested the operator's tools. 20 s of NXDOMAIN sufficed.

**Cause.** A reachable process left the rendezvous peers, and returned only after its next routine check.

**Fix.** A challenge that it has not sent keeps it linked to them. Cost: three links while a process in standby probes it.

**Test.** `TestStandbyOutlastsFailureOfActiveProcessAddress`.
