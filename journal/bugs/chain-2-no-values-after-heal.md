# chain-2: no block got a value for minutes after a heal

A model that tested the reference chain cut off three old members at a handover.
[beacon-1](beacon-1-last-round-after-heal.md) has the cause, the fix, its cost and the test.
