# operator-8: a flipped bit in a key made a record absent

**Found by** a model that tested the operator's procedures. It is the same bug as [system-6](system-6-damaged-key.md).
