version: "2"
run:
  # The language version. The default is the toolchain of go.mod, which an older build of the linter refuses.
  go: "1.25"
  build-tags: [e2e]
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - forbidigo
    - gocritic
    - intrange
    - misspell
    - nilerr
    - nolintlint
    - revive
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    # The layers of docs/architecture.md.
    depguard:
      rules:
        chain:
          files: ["${base-path}/chain/**", "**/internal/strictjson/**", "!$test"]
          list-mode: strict
          allow:
            - $gostd
            - github.com/tuvara-chain/tuvara/internal/strictjson
        chainstate:
          files: ["${base-path}/chainstate/**", "!$test"]
          list-mode: strict
          allow: [cmp$, crypto/ed25519, crypto/sha256, encoding/binary, encoding/json, errors, fmt, maps, math/big, slices, strings, time,
            github.com/tuvara-chain/tuvara/beacon, github.com/tuvara-chain/tuvara/chain$, github.com/tuvara-chain/tuvara/verifier]
        checkers:
          files:
            - "**/test/promises/blackbox/**"
            - "**/internal/testnet/{history,reference}/**"
            # These only write validator IDs, or measure convergence. The tests build their histories with the node's code.
            - "!**/internal/testnet/history/{entry,recorder,convergence}.go"
            - "!**/internal/testnet/history/*_test.go"
          list-mode: strict
          allow:
            - $gostd
            - github.com/tuvara-chain/tuvara/internal/testnet/reference
            - github.com/consensys/gnark-crypto
        public:
          files: ["${base-path}/{api,beacon,dkg,lightclient,verifier}/**", "**/internal/{committee,curve,dkg,timing,wire}/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/tuvara-chain/tuvara/chain
            - github.com/tuvara-chain/tuvara/beacon
            - github.com/tuvara-chain/tuvara/dkg
            - github.com/tuvara-chain/tuvara/internal/dkg
            - github.com/tuvara-chain/tuvara/verifier
            - github.com/tuvara-chain/tuvara/lightclient
            - github.com/tuvara-chain/tuvara/internal/strictjson
            - github.com/tuvara-chain/tuvara/internal/committee
            - github.com/tuvara-chain/tuvara/internal/curve
          deny:
            - { pkg: github.com/tuvara-chain/tuvara, desc: it is not in a lower layer }
        protocol:
          files: ["**/internal/protocol/**", "!**/gossiptest/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/tuvara-chain/tuvara/api
            - github.com/tuvara-chain/tuvara/chain
            - github.com/tuvara-chain/tuvara/beacon
            - github.com/tuvara-chain/tuvara/dkg
            - github.com/tuvara-chain/tuvara/internal/dkg/sessions
            - github.com/tuvara-chain/tuvara/verifier
            - github.com/tuvara-chain/tuvara/internal/strictjson
            - github.com/tuvara-chain/tuvara/internal/wire
            - github.com/tuvara-chain/tuvara/internal/committee
            - github.com/tuvara-chain/tuvara/internal/timing
            - github.com/tuvara-chain/tuvara/internal/protocol
          deny:
            - { pkg: github.com/tuvara-chain/tuvara, desc: it is not in a lower layer }
            - { pkg: os, desc: a state machine has no I/O and no goroutine }
            - { pkg: net$, desc: a state machine has no I/O and no goroutine }
            - { pkg: net/http, desc: a state machine has no I/O and no goroutine }
            - { pkg: syscall, desc: a state machine has no I/O and no goroutine }
        system:
          files: ["**/internal/system/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/tuvara-chain/tuvara/chain
            - github.com/tuvara-chain/tuvara/beacon
            - github.com/tuvara-chain/tuvara/dkg
            - github.com/tuvara-chain/tuvara/verifier
            - github.com/tuvara-chain/tuvara/internal/strictjson
            - github.com/tuvara-chain/tuvara/internal/wire
            - github.com/tuvara-chain/tuvara/internal/committee
            - github.com/tuvara-chain/tuvara/internal/timing
            - github.com/tuvara-chain/tuvara/internal/system
          deny:
            - { pkg: github.com/tuvara-chain/tuvara, desc: it is not in a lower layer }
        service:
          files: ["**/internal/service/**", "!$test"]
          list-mode: lax
          allow:
            - github.com/tuvara-chain/tuvara/api
            - github.com/tuvara-chain/tuvara/chain
            - github.com/tuvara-chain/tuvara/beacon
            - github.com/tuvara-chain/tuvara/dkg
            - github.com/tuvara-chain/tuvara/verifier
            - github.com/tuvara-chain/tuvara/internal/strictjson
            - github.com/tuvara-chain/tuvara/internal/wire
            - github.com/tuvara-chain/tuvara/internal/committee
            - github.com/tuvara-chain/tuvara/internal/timing
            - github.com/tuvara-chain/tuvara/internal/protocol
            - github.com/tuvara-chain/tuvara/internal/system
            - github.com/tuvara-chain/tuvara/internal/service
          deny:
            - { pkg: github.com/tuvara-chain/tuvara, desc: it is not in a lower layer }
        operator-and-root:
          files: ["**/internal/operator/**", "${base-path}/*.go", "!$test"]
          list-mode: lax
          allow:
            - github.com/tuvara-chain/tuvara/chain
            - github.com/tuvara-chain/tuvara/beacon
            - github.com/tuvara-chain/tuvara/dkg
            - github.com/tuvara-chain/tuvara/internal/dkg/layout
            - github.com/tuvara-chain/tuvara/verifier
            - github.com/tuvara-chain/tuvara/internal/strictjson
            - github.com/tuvara-chain/tuvara/internal/wire
            - github.com/tuvara-chain/tuvara/internal/committee
            - github.com/tuvara-chain/tuvara/internal/timing
            - github.com/tuvara-chain/tuvara/internal/protocol
            - github.com/tuvara-chain/tuvara/internal/system
            - github.com/tuvara-chain/tuvara/internal/service
            - github.com/tuvara-chain/tuvara/api
            - github.com/tuvara-chain/tuvara/internal/operator
          deny:
            - { pkg: github.com/tuvara-chain/tuvara, desc: it is not in a lower layer }
    forbidigo:
      forbid:
        - pattern: ^time\.(Now|Since|Until|Sleep|After|AfterFunc|NewTimer|NewTicker|Tick)$
          msg: a state machine gets the time from its caller, and a service from its clock.Clock
        - pattern: ^context\.With(Timeout|Deadline)
          msg: use clock.WithTimeout
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    presets:
      - std-error-handling
    rules:
      - linters: [forbidigo]
        path-except: internal/(protocol|service|timing)/|chainstate/
      - linters: [forbidigo]
        path: internal/service/.*_test\.go
formatters:
  enable:
    - gofmt
    - goimports
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
