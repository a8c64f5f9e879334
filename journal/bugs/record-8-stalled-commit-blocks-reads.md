# record-8: reads of an epoch waited for its announcement's commit

**Found by** a model that checked a record of clients' requests. A release, a round read and the epoch list took 29 s. Cause, fix,
cost and test are those of [beacon-8](beacon-8-stalled-read-stops-gossip.md).
