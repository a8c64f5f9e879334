# One module with low requirements

**Problem.** Importing `chain`, which needs only the standard library, raised a CometBFT v0.38 application from Go 1.25 to
1.26.8 and upgraded 13 of its modules. Go applies a module's whole `go.mod` to every importer. No test imported Tuvara from
outside. Import paths had to stay, and so did `go install .../cmd/tuvara@COMMIT`.

| Option | For an importer | Cost | |
|---|---|---|---|
| Nested modules | Nothing changes | The root package keeps the node in the root module, so `chain`, `dkg`, `beacon`, `api` and their two internal packages become six modules. `go install` ignores `go.work` and refuses `replace`, so each change needs follow-up commits that pin pseudo-versions. `go test ./...` skips them, and an importer's single `replace` line stops working | Not built |
| A generated release of the same path with only the public packages | Nothing changes, if it asks for that version | `@latest` still has the fault | Not built |
| One module, gnark-crypto v0.22.0 | Go 1.26.8, and newer `x/crypto`, `x/sys`, `x/sync` and `testify` | Most of the fault remains | Read from its `go.mod` |
| One module, gnark-crypto v0.19.2 | Only additions | Lacks a fix of `Fp2.Sqrt`, which decodes signatures | Read from the changelog |
| One module, gnark-crypto v0.21.0, the rest at CometBFT v0.38.27's versions | Go 1.25.7 and `testify` 1.11.1, both required by gnark-crypto | Go 1.25's language, and older libraries in the node | **Chosen** |

**What the older versions lack,** from their changelogs or source differences:

| Module | From, to | Finding |
|---|---|---|
| bbolt | 1.5.0, 1.3.12 | Has the backported fixes for meta page writes, `WriteTo` and the free list's rollback. Lacks a fix for a crash on huge values, and recovery from panics in `Tx.Check`, which runs in a child process here. v1.3.13 needs Go 1.26; its fixes concern nested buckets, `Bucket.Stats` and a check that no overflow page is in the free list. The store [now persists that list](storage.md), and checks only each value's last page against it |
| gnark-crypto | 0.22.0, 0.21.0 | Accepts an all-zero uncompressed point. `curve.DecodeCurvePoint` rejects that itself |
| protobuf | 1.36.12, 1.36.11 | The fixes that I found are in the text, JSON and delimited codecs, which never read a peer's bytes |
| `x/sync`, `x/time` | | One argument check; none |
| `x/net` | | Only tests import it |

I did not review the Prometheus libraries or `x/sys`.

**The lasting cost** is that the node's libraries follow CometBFT's. If a library gets a security or data-loss fix that
affects the node, upgrade it anyway and name it as an exception in `.ci/steps/53-import`. If exceptions accumulate, and the
repository has tagged releases on a proxy, nested modules become the better choice.

`go list -m all` in the application also lists Tuvara's other requirements, and `x/time` at 0.15.0 instead of 0.3.0. None of
them is compiled or enters its `go.mod`. Lowering `x/time` would lose an overflow fix in the rate limiter.

## Two exceptions, and a wrong assumption

bbolt 1.3.12 was chosen for its backported fixes, on the assumption that an importer would get it. It did not: CometBFT requires
a 1.4.0 alpha of April 2024, which sorts higher and lacks them. The import check missed that because it never imported the root
package. The node now requires 1.5.0, the newest version for Go 1.25, and the check compares the resolved version.

`govulncheck` found 12 reachable advisories: 11 in the standard library of Go 1.26.8, and one in `klauspost/compress`, which the
Prometheus client imports. `go.mod` now names Go 1.27.3 as its toolchain, which importers ignore, and `compress` 1.20.2.

## A fix that needs a newer language version

gnark-crypto before v0.23.0 tests the wrong coordinate for zero in `BatchDecompressKarabina`, which every final exponentiation calls. A random
input meets the case with probability about 2^-762. No way to reach it with a signature is known to me, but a wrong verdict would split a chain.

| Option | Result |
|---|---|
| v0.23.0 | Its `go.mod` says Go 1.27.5, so ours and every importer's must. With Go 1.26 and `GOTOOLCHAIN=local`, every `go` command then fails |
| The fix's own commit, which needs Go 1.26.8 | The module proxy does not serve it |
| The final exponentiation from the library's uncompressed squarings | 35 lines; 393 to 397 µs against 339 to 358. **Chosen** |

A test compares the two on random elements, and `.ci/steps/55-vulnerabilities` fails if a node or the verifier links the faulty function. Only the history checker
of test networks still calls it, on purpose with code that is not the node's. When Go 1.27.5 is an acceptable minimum, require v0.23.0 and delete both.

That step scanned only the root module. It now finds every `go.mod`. `examples/cometbft` reached five advisories in `x/net`, and needs v0.60.0 and so Go 1.26.
`bench` reached two in the pion libraries, which libp2p imports. The root module imports nothing of `x/net` that has one.
The toolchain stays Go 1.27.3, in which that step finds no reachable advisory. Go 1.27.5 was pinned briefly, but is not an approved toolchain of the build machines.
