# links-3: a private record was hidden from its restored author

**Found by** a model that tested the fix of [network-1](network-1-private-record.md). Peers showed the private record, and spread an older one, for good.

**Cause.** Nobody sent the higher record, so its author never superseded it.

**Fix.** A holder accepts no lower record, and sends the private one to its author on each new link. The author accepts it.

**Cost.** An author on an earlier release is not told. **Test.** `TestAuthorGetsAndAcceptsItsPrivateRecord`.
