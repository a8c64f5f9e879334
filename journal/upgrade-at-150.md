# A rolling upgrade at 150 members

A model that wrote none of the product made this check.

## What the test lacked

CI runs `TestRollingUpgrade` with 7 members. No node changed its release during a ceremony of version 2, no migration was interrupted,
nobody read the beacon's rounds of the time of a ceremony, and the test ended before version 3. It now has [all four](replaced-tests/upgrade.md#the-rolling-upgrade-at-150-members).

A kill that comes after the migration's rename would test nothing, and a small migration takes milliseconds. So the test restores the release's directory and tries again with half the delay.

| Epoch | Version | Network | Faults |
|---|---|---|---|
| 1 | 1 | 32be1b4 | |
| 2 | 1 | Mixed | 50 members upgrade while they verify |
| 3 | 2 | Mixed | 49 are paused, and 50 of the other 101 upgrade during the first agreement |
| 4, 5 | 2 chain-paced, 1 | Mixed | |
| 6 | 1 | Mixed | 50 are down, so it must fail |
| 7 | 1 | Mixed | All members are killed while they report. After the key, the last 100 nodes upgrade. |
| 8 to 10 | 1, 2, 2 chain-paced | Upgraded | |
| 11 | 3, 450 seats | Upgraded | |
| 12 | 3, 450 seats, threshold dealers, chain-paced | Upgraded | All members are killed. At the end all nodes are, and 32be1b4 must refuse each directory. |

Addresses change twice per second throughout. A node is cut off from before its stop until its replies are compared, so no peer can replace what it lost.
The comparison of an epoch's rounds ends at the first one that the node lacked before its stop.

## Runs

200 nodes, 150 members, a burn of 1 ms and a beacon period of 3 s, with the [manual's command](../docs/test/testing.md#upgrades).

| Commit | Cores; timeouts with and without faults | Time | Values compared; rounds among them | API calls | Result |
|---|---|---|---|---|---|
| f850c076 | 8; 150 s, 70 s | 1,188 s | 93,821; 79,899 | 330,204 | No loss, evidence or violation. 100 nodes changed their release during their ceremony. |
| acfe75fd, the final product code | 16; 80 s, 35 s | 683 s | 60,694; 46,772 | 230,846 | The same |

At CI's size the test passed 50 of 50 runs, with three at a time on each pair of cores. An earlier loop had over six on each pair, and I stopped it after 16 of 20 runs had failed.
The cores were full, and ceremonies without a fault missed their deadline of 6 s; in the run that I read, during the burn. So CI must leave the test about half a core.

## Fresh data of each release

The fixtures are single directories. So five nodes of each release also ran two epochs, and were killed in a third ceremony. Each then started alone on f850c076.
Its registry, address records, announcements, certificates, transcripts, evidence, rounds and signatures were unchanged: 189 replies for 847ca2c, and 233 each for 1fc052b, 7b5b1aa and 32be1b4.
Together they then finished the interrupted ceremony, without evidence.

The first try with 847ca2c had no changed reply, but also no key. Its non-members hold no rounds, and my script waited for each of them until the deadline had passed.

## The changelog's steps

Each was followed on real processes of 32be1b4 and 2c0d2847.

| Step | Result |
|---|---|
| A pair of machines, the one in standby first. Five variants: with a pause of 20 s or none, before and during a ceremony. | One process ends active, and its vote completes a quorum. |
| A directory of a spare, with the file `spare` left in it | It votes in the next ceremony. |
| A rollback to the copy of `tuvara.db`, and a second upgrade | The node gets the missed share, and votes after both. |
| No free space; then the database's size | The first start fails and leaves the old file. The second succeeds. |
| A bind mount of `tuvara.db`; `ALL_PROXY` with HTTP; version 3 on the release | Each is refused, and the step's remedy works for the first two. |
| A first start as root | The service's user can no longer open the directory. The step now says who must own the files. |
| `tuvara backup` as the copy before the upgrade | Refused, with the right advice. The step now names `cp -Rp`. |
| The reference chain: sidecars one by one, then the halt and the new binary | Six validators continue through further handovers, and the first 59 blocks keep their values. |
| "Send a returning node every retained epoch" | Right, but **the runbook and `api.ChainState` said otherwise**. See [the reproductions](reproductions.md). |

A wrong guess: a beacon with exactly `t` live members stopped for 20 s when one of them upgraded, and I suspected the mixed network. A restart does the same on either release alone.
It is the wait for the peers' clocks.

Not checked: a power loss during the migration, which the store's tests emulate; a version 1 period that is disputed, beyond its fixture; and a reconciler of the other release, beyond the reference chain's.
