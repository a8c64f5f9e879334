# Tests that changed with the operators' faults

| Test | Change | Reason |
|---|---|---|
| `TestViewsSayWhatTheNodeWaitsFor` | Expects a narrower column in `tuvara ceremony`, and waits until no finish is projected. | The column's width came from the row "Projected finish". A member that only waits for others no longer shows that row. |
| `.ci/steps/53-container` | Runs four ceremonies with the Compose file's and the manifest's settings. | It only started one node, and checked `/livez` and the user. Both checks remain. |
| The same step, after it hung | Removes the image's `VOLUME` from the test's container, and checks that the node wrote to the mounted directory. | In some runs `buildah` mounted an anonymous volume instead, so the next start had an empty one. |
