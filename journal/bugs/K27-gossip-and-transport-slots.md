# K27: peers could fill the peer port's shared slots

**Found by** models that reviewed the code.

| Slots | Result |
|---|---|
| Connections that wait for a first frame | 64 validators filled them, and an honest probe was then closed unanswered. A new connection now closes the oldest waiting one. Test: `TestSilentConnectionsOfManyValidatorsExcludeNoProbe`. |
| Descriptors | Those connections and the handshakes each take at most an eighth of `ulimit -n`. Test: `TestHandshakesTakeAnEighthOfTheDescriptors`. |
| Frames above 512 KiB | Unchanged: the protocols keep their frames below that size, so only the attacker's frames wait. |
| The kernel's backlog under a TCP flood | No fix is possible in the node, which sees a connection only after the kernel has queued it. |

**Cost.** Fewer handshakes per second under a limit below 4,096 descriptors.

**Open: the API's large routes.** Two readers without the token that do not read deny one route to other such readers. Evicting the slowest would only raise
that number to about six, because the memory for replies is bounded and anonymous connections are free. Sharing one reply per URL was not tried.
`TestTwoSlowReadersLeaveALargeRouteToOthers` is the expected failure.
