# connectors-9: retired epoch without event

A model that tested the clients and connectors saw a retired epoch become `timed_out` on a non-member without an event.
Cause, fix and test are those of [clients-4](clients-4-deadline-without-event.md).
