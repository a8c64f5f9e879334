# Tests that handovers and messages changed

No test was removed, and no assertion weakened.

| Test | Change | Reason |
|---|---|---|
| `TestRepliesMatchTheOpenAPIFile` | Expects 404 from the handover route for its epoch of version 1, and 200 for an added one of version 3. | The loop calls every route, and the first epoch replaces none. |
| `meshservice.TestRouterDispatchesKnownPayloadsAndChargesOthers` | A further receiver and payload | The new frame |
| `beacon`'s `weights_test.go` | Keyed fields in one literal | `Partial` has moved to `threshold`. |
| Seeded bug `beacon/accepts_unverified_aggregate` | The same mutation in `threshold/aggregation.go` | The code has moved. |
| `attestation.TestLeakedKeyCannotMakeTheActiveCommitteeSign` | Restores the forged handover from the disk, with the same assertion. | A node now ignores it when a peer sends it. |
| `TestDevnetHandsOverWithUnevenWeightsAndFFaulty` | Also requires `handover_verified` | |
