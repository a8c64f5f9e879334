# A sync that no flood can stop

## Cause

A sync kept the 8,192 lowest missing hashes of a peer's inventory, and relied on the next sync for the rest. That assumed
that every fetched message is admitted. But a complaint or reveal is dropped without its dealing. 49 members could sign
more than 8,192 of those about dealings whose hashes sort last, and every sync then fetched the same useless prefix.

The simulator missed it because the limit was a constant that committees of 4 to 31 never reach, and no strategy made
attackers refer to each other's messages.

## The other bounds of that kind

| Bound | Fault | Now |
|---|---|---|
| Missing hashes per peer | Above | A cursor, so a pass ends whatever is admitted. The page length shrinks with `n`. |
| Inventory of 120,000 hashes | At 1,000 members, 333 could fill it with about 890,000 complaints and reveals | One proof per dealing, reveals only for agreed dealings, and votes are listed first |
| Cache of refused messages | One flooder could clear it for all peers | A quota per sender; nothing depends on it |
| Messages declined during catch-up | Catch-up stalled when it was full | Gone: a pass ends by its cursor |
| Fetch reply of 2 MiB | Pinned by each slow reader | 500 KiB |
| Budget | Charged for admitted messages, so relaying a flood throttled the honest relay | Only repeatable work is charged |

## Options

- **A cursor into each peer's append-only log** (on paper). A vote that arrives too early is skipped for good, and every
  first contact still transfers the whole list.
- **Bitmaps of authors per statement** (on paper). Smallest, but it does not show that two members hold different dealings
  of one dealer, and version 1 needs hash lists anyway.
- **A digest per kind and stage, with a cursor** (chosen). It reuses the frames of version 1, and a new message costs the
  sorting of one group. Against a version 1 peer the requester keeps the cursor. Listing our hashes in dependency order also
  helps that peer past its own truncation.

## What went wrong on the way

A peer's request made a member repeat its own overdue request at once, to help members that load the ceremony late. Two
members whose replies were both lost then triggered each other forever, and with duplicated packets the simulator grew to
9 GB. That renewal now happens once per request.

Fetching missing items from the proposer at once made it upload 35 to 54 MB at 300 members on eight cores while the mesh was
still forming, against medians of 11 to 13 MB; that the largest uploader was the proposer is a guess. Two periodic syncs now
go first if the items may still come from their authors. At 80 members neither version had such a peak, so the gain is
unconfirmed. The peak with equivocating dealers remains.

## Review at c913189

A model that wrote none of the code [read it briefly](agreement.md#review-at-c913189).
Open at that commit, from reading and not reproduced:

- A withholding peer still delays other fetches (catch-up, relayed votes, decided items) by about 2 s per attempt.
- The lock after catch-up is best effort: a sync counts as finished even if it dropped votes that arrived before their
  round changes. Such a member already counts as malicious.

## Review at 2a7483d

A model that wrote none of the code [read it once](handover.md#review-at-2a7483d). The tests of its finding failed before the fix.

| Finding | Why the tests missed it | Test |
|---|---|---|
| A commit that spanned a pause or stall of 10 minutes set the latency to 10 minutes. A request sent before the next commit was repeated after 40 minutes, and blocked other syncs with its peer, so a returning member stayed without its share (G6). | No test lost a request just after a stall. The first two versions of the new test also passed: the next commit resets the latency within 200 ms. | `TestStalledCommitDoesNotPostponeLaterRetries`, `TestLatencyFollowsSlowDiskButNotOneStall` |

Left alone at that commit, from reading and not reproduced:

- An inventory of version 1 has no request ID. One that waits for a commit while its recipient restarts can complete the new process's
  pass with that one peer.

Tests that their authors had changed:

| Test or rule | As strict? |
|---|---|
| `TestTwoPeersCannotWithholdMessageAlternately` | No: one of twelve orders was left. Restored. |
| `TestProposedItemIsFetchedFromProposer…` | The delay of 1 s follows the new rule and is below the request timeout. The assertion that no second peer is asked was lost; it is now in the previous test. |
| `TestInventoryRebuildIsCharged…` | No: equal digests were no longer covered. Restored as `TestRebuildIsCountedWhenDigestsMatch`. |
