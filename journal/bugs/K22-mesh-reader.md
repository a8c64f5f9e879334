# K22: a stalled disk stopped a mesh connection's reader

**Found by** a model that reviewed the storage, by reading. An audit of the reads on connections' goroutines found the second path.

**Symptom.** While the disk stalled, a connection's beacon frames could wait behind one ceremony frame.

**Cause.** The reader waited for the commit queue once that held 4,096 effects. It also read the whole transcript of a retired epoch from the database when a member asked for it.

**Fix.** In both cases the frame joins a queue in memory, which one goroutine works off. Each member may have 640 KiB there. Further frames are dropped, and a sync fetches their content.
Dropping all of them would have let one member, which can fill the commit queue with small requests, discard the others' votes.

**Cost.** Up to 94 MiB at 150 members, if all of them send that much during a stall.

**Tests.** `TestFullCommitQueueDoesNotStopMeshReader`, `TestLoadingRetiredCeremonyDoesNotStopMeshReader`.
