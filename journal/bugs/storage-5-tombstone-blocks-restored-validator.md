# storage-5: a pruned record kept a restored validator from publishing

**Found by** a model that tested the fix of [system-4](system-4-oversized-address-table.md), which has the cause. The pruning was removed, so
the existing `TestMovedValidatorWins` covers every restored validator again.
