# A chain's rules as a library

## Problem

The guide told a chain to copy the example. A trial on the Cosmos SDK copied 1,185 lines, and the copy was unsafe on real staking. The draw read voting power after its
seed was public, so 20% of the stake won `t` seats by small delegations in 5 of 5 seeds. It divided by zero after a jailing. The driver needed CometBFT's peer list and
the consensus key. [Lost committees](lost-committee.md) have their own entry.

## Shape

| Option | Verdict |
|---|---|
| Export the example's `State`, one value that each block copies | Simple, but every block costs the whole registry: 3.3 ms and 800 kB at 2,000 validators. The SDK could not roll back one transaction. |
| A typed storage interface, one method per record | Each adapter would implement a dozen methods and their encodings. |
| **A stateless `Machine` over four key-value methods and three staking methods** | Chosen. An SDK store needs only a wrapper, and its rollback, gas and state sync apply unchanged. |

Every call reads and writes one status record, whose size depends on the committee only. Accounts, committees, frozen stakes and votes are separate records.

Milliseconds per block with a committee of 512, on one Xeon core, range of three runs (`BenchmarkBlock`):

| Validators | Empty | Round | Certificate | Freeze | Draw |
|---|---|---|---|---|---|
| 512 | 0.06 to 0.07 | 1.6 to 1.7 | 25 to 29 | 2.4 to 2.7 | 6.5 to 6.9 |
| 4,000 | 0.08 to 0.10 | 1.6 to 1.9 | 27 to 32 | 19 to 23 | 28 to 30 |

`TestCostOfABlockDoesNotGrowWithTheValidators` counts the same storage calls at 40 and 4,000. The freeze and the draw must read every stake, once per epoch.

**The example became slower.** It still stores one document, which now also has the frozen stakes, the index of keys and its own stake table: 1.7 MB instead of 0.8.
Three alternating runs at 2,000 validators, in milliseconds:

| Version | Empty | Round | Certificate | Share proof |
|---|---|---|---|---|
| 32be1b4 | 3.3, 5.4, 3.4 | 4.9, 6.9, 4.7 | 9.7, 14.6, 9.8 | 8.8, 13.4, 8.7 |
| With `json.Marshal`, which parses each raw record again | 11.4 to 11.6 | 12.7 to 13.3 | 19.7 to 21.3 | 18.7 to 19.5 |
| Joining the records directly | 5.6, 5.6, 5.6 | 7.3, 7.3, 6.8 | 14.4, 14.3, 13.9 | 13.5, 13.3, 13.6 |

A Merkle store would remove the rest, and would be most of the example. A real chain has one already.

## Rules that changing stake needed

- **The draw picks operators, and the announcement takes their current keys.** So a replaced key is gone from the next committee, and nobody redraws by replacing one.
  A replacement does not bring the next selection forward, because an operator could then repeat draws.
- **A candidate that is jailed or leaves after the freeze keeps its seat.** Dropping it would give a coalition of `k` validators `2^k` committees to choose from.
- **67% of the stake must have registered.** On a running chain that adds the library, the first four to register would otherwise be the committee, and would choose every later one.
- **Timeout votes count current stake.** A sum of the stakes at the time of each vote lets one delegation vote many times. A recount in every block costs up to 1,334 reads at
  4,000 validators. So a running sum only triggers the recount. A voter may vote again after the stakes have changed, because all may already have voted.
- **Share proofs answer a recent block's value.** The old challenge was fixed per epoch, so one answer at its start earned the same as staying online.

## What the simulation found

`TestRandomChainsKeepThePromises` runs two nodes on random transactions, and one of them restarts from an export every third block.

1. Seed 0 never recovered. Too many validators had asked to leave, so no committee followed, so no leave was complete, and `Register` refused them. It now withdraws a leave.
2. Seed 68 of 150 had an empty span: one block declared a loss and adopted a key, and all later blocks kept the older key. The check of the export noticed it.

With both fixed, 150 seeds pass: 4,132 epochs, 679 replacements and 11,051 reassigned blocks.

## A catch-up without peers

The sidecar burns for each old epoch that a replay sends it. The old driver compared heights with CometBFT's peers.

| Option | Verdict |
|---|---|
| The engine supplies "is syncing" | CometBFT ends block sync early if its first peers lack old blocks, and the SDK does not expose it. |
| A block is current if it is recent | A clock that is an hour ahead would stop the sidecar for ever, and so would a restart during a halt. |
| **Recent, or its age has been steady within 2 s for 10 s** | Chosen. A replay gains on the clock, and a wrong clock or a halt does not. |

Only new epochs and share requests wait. Releases of known epochs never do, so a slow block that looks like a replay delays no value. The cost: a node that is behind and
gets no block for 10 s sends its old state, and a sidecar without that epoch burns for it once.

## The reference chain's old state

Replaying old blocks would need the old rules too, so each rule would exist twice. Instead the node converts the stored state when it opens it, and keeps the old bytes as the app hash
until the next block. All validators must therefore switch at one height, and new nodes join by state sync. Four states that 32be1b4 wrote are the fixtures.

A trial on six real nodes, switched from 32be1b4 during a ceremony, found what the fixtures did not. The chain continued, but a node that then state-synced never caught up: the only snapshot was from before the switch, and
the blocks after it need the old rules. Snapshots now have a new format number, and a node offers no old one. With that the same trial passes.
