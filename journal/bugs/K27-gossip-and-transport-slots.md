# K27: peers could fill the peer port's shared slots

**Found by** models that reviewed the code.

| Slots | Result |
|---|---|
| Connections that wait for a first frame | 64 validators filled them, and an honest probe was then closed unanswered. A new connection now closes the oldest waiting one. Test: `TestSilentConnectionsOfManyValidatorsExcludeNoProbe`. |
| Descriptors | Those connections and the handshakes each take at most an eighth of `ulimit -n`. Test: `TestHandshakesTakeAnEighthOfTheDescriptors`. |
| Frames above 512 KiB | Unchanged: the protocols keep their frames below that size, so only the attacker's frames wait. |
| The kernel's backlog under a TCP flood | No fix is possible in the node, which sees a connection only after the kernel has queued it. |

**Cost.** Fewer handshakes per second under a limit below 4,096 descriptors.

## The API's large routes

- **Symptom:** Two readers without the token that did not read denied one route to all other such readers, for 30 s at a time.
- **Cause:** Each kept one of the route's two slots until its write timeout.
- **Fix:** Equal requests that wait for a slot share the next reply, so their number does not matter. A reply that has waited for 5 s evicts
  the oldest stalled reply, else the newest. A reply is safe from that for a second, divided by the length of the queue, so requests for many epochs drain too.
- **Cost:** Without the token, a download of over 5 s can be reset while two other such readers use its route; sooner if many URLs of the route
  are queued. A 503 comes after 15 s instead of 10 s. Each reply is copied once.
- **Tests:** `TestSlowReadersLeaveALargeRouteToOthers`, `TestStalledReplyIsEvictedBeforeASlowOne`. They replace an expected failure whose handler
  slept instead of writing, which no eviction of a reader can end.

**Rejected.** Eviction alone makes the queue as long as the number of connections. Sharing alone leaves both slots with the stalled readers.
Joining a reply that is already built could answer with the state from before a confirmed write.
