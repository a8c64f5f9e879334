# tools-8: raised retention gives no share

A model that tested the operator's tools found [connectors-4](connectors-4-raised-retention-gives-no-share.md) independently, also in version 1 and for rounds.
