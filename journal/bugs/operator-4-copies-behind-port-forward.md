# Two copies of one disk stayed active behind a port forward

**Found by** a model that tested the operator's tools.

**Cause.** The old process took its surviving inbound links as proof that it answers at its IP, and ran no routine check.

**Fix.** A peer with links from two processes of a validator asks both for a routine check. Asking for a deciding round instead made two processes under one name swap roles (`TestLowerNonceYieldsIfBothOrNeitherAnswer`).

**Test.** `TestCopyBehindMovedPortForwardIsFound`.
