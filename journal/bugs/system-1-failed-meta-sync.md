# system-1: a repeated call confirmed a write that was not on the device

**Found by** a model that tested the storage. After one failed write and a restart, a repeated cancellation or registry got 200
without a commit, and a reboot lost it. Cause, fix, cost and test are those of [system-9](system-9-repeated-meta-failure.md).
