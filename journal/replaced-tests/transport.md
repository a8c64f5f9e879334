# Tests that changed with the transport's rules

| Test | Old rule | New rule, and its test |
|---|---|---|
| `TestSystemSocketsLimitRetransmissionsAndSendNoKeepAlives` | `TCP_USER_TIMEOUT` is 10 s. | It is 5 minutes. The node applies the 10 s itself: `TestSilenceClosesAfterTheTimeoutOfItsPath`, and on real sockets `TestClosedWindowOutlastsTheTimeoutAndACutDoesNot`. |
| `TestSlowReadersShareOneBacklogLimit` | Bytes above 128 KiB count against the 32 MiB, so 8 peers with 4 MiB each stay open. | Bytes above 640 KiB count, so 9 stay open. The test still requires the exact number. |
