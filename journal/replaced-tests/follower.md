# Tests that changed with the shared event streams

| Test | Change | Reason |
|---|---|---|
| `apiserver.TestEventStreamKeepsItsSlotUntilItsSubscriptionHasEnded` | It counts the real broker's subscriptions when a `HEAD` and a cancelled `GET` return. It used a fake `Subscribe` whose removal took a second, and only `HEAD`. | The handler no longer calls `Node.Subscribe`, and `Stream.Close` is synchronous. The assertion is the same: no subscription outlives its request. |
| `apiserver.TestConnectionEndsAtItsTimeout`, `TestReadersWithoutTheTokenLeaveRoomAndUseBoundedMemory` | They pass the broker in `Config.Events`. | The same. Their limits and assertions are unchanged. |
