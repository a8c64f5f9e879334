# network-11: relayed records exhausted honest peers' budgets

**Found by** a model that tested the network. 300 validators published maximal records at the permitted rate, and honest members' handshakes were refused.

**Cause.** Both ends of a link charged the other for bytes whose amount the authors decide.

**Fix.** Each change of the table gives each link a credit for one copy and one stamp in each direction, which refunds only records and stamps
(`gossipservice/relay_cost.go`). A rate limit by size was rejected: it would charge earlier releases for the records that it defers.

**Cost.** A malicious peer gets the same copies free. **Test.** `TestRelayedRecordsExhaustNoBudget`.
