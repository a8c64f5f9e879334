# Importing the reference chain

`go get` of `examples/cometbft/app` failed with `unknown revision v0.0.0`: a consumer ignores the example's `replace`, and looks up the version that it requires.

| Option | Verdict |
|---|---|
| Require a tag | The repository has none yet. Use one once it has. |
| A `go.work` file instead of the `replace` | It would merge the example's dependencies into every build of the product, and the required version must still exist. |
| **Require the pseudo-version of a commit of main, and keep the `replace` for the checkout** | Chosen. |

The required commit must have every name that `app` uses. `.ci/steps/54-cometbft-import` builds a consumer from a git URL, so it fails otherwise, and needs that commit in the clone. To require `HEAD`:

```console
$ go mod edit -C examples/cometbft -require github.com/tuvara-chain/tuvara@$(TZ=UTC git log -1 --abbrev=12 --date=format-local:%Y%m%d%H%M%S --format=v0.0.0-%cd-%h)
```

`go install` of the example's command still needs the checkout, because Go refuses that for a module with a `replace`.
