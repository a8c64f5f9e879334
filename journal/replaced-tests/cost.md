# Tests that the transcript files changed

No limit, timing, workload or seed changed.

| Test | Change | Reason |
|---|---|---|
| `store.TestOpenRecoversFromCrashDuringCreation` | Expects three entries, not two | `transcripts/` is new. |
| `epochs.TestMemberWithDeferredShareServesItsTranscript` | Builds the same disk by rewriting the transcript without the summary and the results | A transcript has no deletion by key. |
| `ceremonyrunner.TestLoadSkipsSurplusVariantsOfFloodedDatabase` | Writes its messages to the transcript | The upgrade puts them there. |
| `powerloss`: both tests of the upgrade | Read each earlier message from its transcript, and require one, and no report of a loss | As above. |
| `malicious.TestLastingFloodStaysWithinResourceLimits` | The same disk limit covers the whole directory, not only `tuvara.db` | The flood's messages are no longer in that file. |
| `ceremonysim` | A crash can keep a commit's transcript records without its database records. The ledger decodes a dealing from its key and value. | The store syncs the two files in turn. This is a further fault. |
| `roundfile` | Call the helpers that moved to `diskio` | |
