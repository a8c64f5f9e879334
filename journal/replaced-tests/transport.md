# Tests that changed with the transport's rules

| Test | Old rule | New rule, and its test |
|---|---|---|
| `TestSystemSocketsLimitRetransmissionsAndSendNoKeepAlives` | `TCP_USER_TIMEOUT` is 10 s. | It is 5 minutes. The node applies the 10 s itself: `TestSilenceClosesAfterTheTimeoutOfItsPath`, and on real sockets `TestClosedWindowOutlastsTheTimeoutAndACutDoesNot`. |
| `TestSlowReadersShareOneBacklogLimit` | Bytes above 128 KiB count against the 32 MiB, so 8 peers with 4 MiB each stay open. | Bytes above 640 KiB count, so 9 stay open. The test still requires the exact number. |
| `TestSlowReadersShareOneBacklogLimit`, again | Bytes above 640 KiB count against 32 MiB, and the largest backlog is closed. | Bytes above 128 KiB count against 48 MiB, and the oldest is closed. The exact number is still required. `TestUnreadRepliesAreBoundedAndSpareNewestBacklog` is new. |
| `TestIdleConnectionSendsOneHeartbeatPerInterval` | The first heartbeat leaves at once, so the count starts after the handshake. | It waits up to 0.5 s for a frame, and the count starts after that. The counts are unchanged. `TestDeferrableFrameSharesNextWriteOrLeavesAlone` is new. |
| `meshsim`'s check of the dial budget | A dial to a peer without an address counts. | Only a dial that sends a packet counts, against the same limit. `TestDialsWithoutAddressLeaveBudgetUnused` is new. |
| `TestCatchUpFetchesEachMessageOnceAndSyncsWithFewPeers` | A member syncs with at most `n/3 + 128` peers. | That case stays, for the lead time. A catch-up may sync with `2n/3 + 4`, and still fetches each message once. `TestCatchUpTakesFewRoundTrips` is new. |
