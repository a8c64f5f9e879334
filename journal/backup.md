# A backup of a running node

A copy of a running node's directory could be inconsistent, so the runbook asked for a stop or a file system snapshot, and for a file `confirm-takeover` after the restore.
An operator who forgot that file had a node that could vote twice.

| Option | Why not |
|---|---|
| The API streams an archive | The token, which every chain node holds, would export all shares, over HTTP without TLS. |
| The same, encrypted to the node's key | It needs a restore command and a new dependency. |
| The command copies the database by itself, checks it and retries | bbolt reuses a page from the second commit after it was freed. With ten address changes a second, a large database might never be copied. |
| The command takes a lock that commits wait for | A paused command would stall the node. |
| A Unix socket in the data directory | Its path is limited to 108 bytes, some volumes have no sockets, and it disturbs other backup tools. |
| **A request file** | Chosen. The node already polls for `confirm-takeover`, and file permissions decide who reads shares. |

The node copies only the database, between two commits and without a sync. Votes and rounds do not wait for that. The command copies the round and transcript files itself, afterwards:
they are valid after a power loss at any point, and their heads come first. It then opens the copy as a start would. These options were argued, not built.

The first idea was to put `confirm-takeover` into the copy. An operator who tries a backup beside the running node would then displace it. The copy gets the history of a directory that was never
active instead, so the rules of a spare apply, and no new state exists.

A stopped directory of an earlier format is refused: opening the copy would upgrade it, and the operator wanted it for a rollback.

## Review

A model that wrote none of this ran the command on four real nodes: before and during a ceremony, as root for another user, interrupted, killed, onto a full disk, and with odd paths.
A backup from the lead time of epoch 2 restored the share and rounds of epoch 1 while two peers were paused, and had the share of epoch 2 10.5 s after they resumed.

| Finding | Now |
|---|---|
| An output on the node's file system used its last bytes. That node survived only because it allocated nothing then. | Each copied file leaves 64 MiB free, the node's own copy too. |
| A restore closed `api-token` to the group through which the systemd recipe lets the chain node read it. | The group's right to read is kept. |
| Of three concurrent backups, one lost its copy of the database to another. | A lock refuses the later ones at once. |
| `link/../name` was read lexically, and went to another directory. | It is resolved as the data directory is. |
| An output named `transcripts/3.transcript` kept the node from starting. | The node's subdirectories are refused. The data directory itself is allowed, because a container can write nowhere else. |
| A follower's directory gave only "no readable database". | The error names `tuvara run`. |
| `rounds` as a link to another disk fails with "path escapes from parent". | Unchanged: root must not follow the links of the node's user. |
| SIGKILL leaves `OUTPUT.partial-*`. | Documented. |
