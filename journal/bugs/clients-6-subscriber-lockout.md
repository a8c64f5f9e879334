# clients-6: readers without the token took the reserved subscriptions

- **Found by:** a model that tested the clients.
- **Symptom:** With pipelined `HEAD /v1/events`, 66 of 453 streams with the token got 503.
- **Cause:** A request released its slot before another goroutine had removed its subscription.
- **Fix:** The handler returns only when the subscription has ended.
- **Cost:** None.
- **Test:** `TestEventStreamKeepsItsSlotUntilItsSubscriptionHasEnded`.
