openapi: 3.0.3
info:
  title: Tuvara node API
  version: "1"
  license: {name: Apache-2.0}
  description: |
    The API of one node. Keys, hashes, messages and signatures are hex; times are RFC 3339.
    Replies may gain fields; requests with unknown fields are rejected. No reply contains a secret.
servers:
  - url: http://127.0.0.1:7401

paths:
  /v1/epochs:
    get:
      operationId: listEpochs
      summary: List epochs, latest epoch_start first
      parameters:
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 32}}
      responses:
        "200": {$ref: "#/components/responses/Epochs"}
        "400": {$ref: "#/components/responses/Malformed"}
        "422": {$ref: "#/components/responses/Invalid"}
        default: {$ref: "#/components/responses/Error"}
  /v1/epochs/{epoch}:
    parameters: [{$ref: "#/components/parameters/Epoch"}]
    get:
      operationId: getEpoch
      summary: Get this node's view of an epoch
      responses:
        "200": {$ref: "#/components/responses/Epoch"}
        "400": {$ref: "#/components/responses/Malformed"}
        "404": {$ref: "#/components/responses/NotFound"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: announceEpoch
      summary: Store a finalized announcement
      description: Durable and idempotent. Different content for a known epoch, or a network with a schedule, is 409.
      security: [{token: []}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Announcement"}}}
      responses:
        "200": {$ref: "#/components/responses/CeremonyID"}
        "400": {$ref: "#/components/responses/Malformed"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "409": {$ref: "#/components/responses/Conflict"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Invalid"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: cancelEpoch
      summary: Cancel the stored announcement
      description: Durable and idempotent. The epoch signs nothing more; its state, key and share stay. 409 with a schedule.
      security: [{token: []}]
      responses:
        "200": {$ref: "#/components/responses/Cancelled"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        default: {$ref: "#/components/responses/Error"}
  /v1/epochs/{epoch}/announcement:
    parameters: [{$ref: "#/components/parameters/Epoch"}]
    get:
      operationId: getAnnouncement
      summary: Get the stored announcement, with defaults filled in
      responses:
        "200": {$ref: "#/components/responses/Announcement"}
        "404": {$ref: "#/components/responses/NotFound"}
        default: {$ref: "#/components/responses/Error"}
  /v1/epochs/{epoch}/certificate:
    parameters: [{$ref: "#/components/parameters/Epoch"}]
    get:
      operationId: getCertificate
      summary: Get the success or failure certificate
      responses:
        "200": {$ref: "#/components/responses/Certificate"}
        "404": {$ref: "#/components/responses/NotFound"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: putCertificate
      summary: Store a certificate that the chain has included
      description: Durable and idempotent. 422 if it does not verify against the stored announcement.
      security: [{token: []}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Certificate"}}}
      responses:
        "200": {$ref: "#/components/responses/CeremonyID"}
        "400": {$ref: "#/components/responses/Malformed"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "404": {$ref: "#/components/responses/NotFound"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Invalid"}
        default: {$ref: "#/components/responses/Error"}
  /v1/epochs/{epoch}/release:
    parameters: [{$ref: "#/components/parameters/Epoch"}]
    put:
      operationId: releaseRound
      summary: Release the rounds of a chain-paced epoch up to that of a final block
      description: |
        Kept in memory only, so repeat it after a restart of the node. A lower round changes nothing. Accepted on non-members,
        in standby and before the node has the certificate. 409 for a cancelled or clock-paced epoch.
      security: [{token: []}]
      parameters:
        - {name: ceremony_id, in: query, description: 409 unless the stored announcement has this ID., schema: {$ref: "#/components/schemas/Hash"}}
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [round], properties: {round: {type: integer, minimum: 1}}}
      responses:
        "200": {$ref: "#/components/responses/ReleaseMark"}
        "400": {$ref: "#/components/responses/Malformed"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Invalid"}
        default: {$ref: "#/components/responses/Error"}
  /v1/epochs/{epoch}/handover:
    parameters: [{$ref: "#/components/parameters/Epoch"}]
    get:
      operationId: getHandover
      summary: Get the previous committee's signature of an epoch
      description: |
        Of several, the last that continues another one. Waits up to 5 s for one that is due on this node, and is then 503.
        404 if none is due. Allows any origin.
      responses:
        "200": {$ref: "#/components/responses/Handover"}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /v1/handovers:
    get:
      operationId: listHandovers
      summary: List handovers, ascending by epoch and then by previous_epoch
      description: A page has about 256, and all of its last epoch. An empty one is the end. Allows any origin.
      parameters:
        - {name: after, in: query, description: Lists the handovers to higher epochs. The default is 0., schema: {$ref: "#/components/schemas/Unsigned"}}
      responses:
        "200": {$ref: "#/components/responses/Handovers"}
        "400": {$ref: "#/components/responses/Malformed"}
        default: {$ref: "#/components/responses/Error"}
  /v1/epochs/{epoch}/messages/{index}:
    parameters:
      - {$ref: "#/components/parameters/Epoch"}
      - {name: index, in: path, required: true, schema: {$ref: "#/components/schemas/Unsigned"}}
    get:
      operationId: getMessage
      summary: Get the committee's signature of a released message
      description: Waits up to 5 s for a message that is released to this node, and is then 503. 404 for any other absent one. Allows any origin.
      responses:
        "200": {$ref: "#/components/responses/MessageSignature"}
        "404": {$ref: "#/components/responses/NotFound"}
        "410": {$ref: "#/components/responses/Pruned"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: releaseMessage
      summary: Release a message of a final block for the committee to sign
      description: |
        Durable and idempotent. Accepted on non-members, in standby and before the node has the certificate. 409 for another message
        with this index, and for a cancelled epoch. 503 while the epoch has 1,024 unsigned messages, and 422 once it has 262,144 in all.
      security: [{token: []}]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [message], properties: {message: {$ref: "#/components/schemas/Bytes"}}}
      responses:
        "200": {$ref: "#/components/responses/MessageHash"}
        "400": {$ref: "#/components/responses/Malformed"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "410": {$ref: "#/components/responses/Pruned"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Invalid"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /v1/epochs/{epoch}/evidence:
    parameters: [{$ref: "#/components/parameters/Epoch"}]
    get:
      operationId: getEvidence
      summary: Get the proofs of misbehaviour
      responses:
        "200": {$ref: "#/components/responses/Evidence"}
        "404": {$ref: "#/components/responses/NotFound"}
        default: {$ref: "#/components/responses/Error"}
  /v1/epochs/{epoch}/transcript:
    parameters: [{$ref: "#/components/parameters/Epoch"}]
    get:
      operationId: getTranscript
      summary: Get every signed message that this node holds
      responses:
        "200": {$ref: "#/components/responses/Transcript"}
        "404": {$ref: "#/components/responses/NotFound"}
        "410": {$ref: "#/components/responses/Pruned"}
        default: {$ref: "#/components/responses/Error"}
  /v1/epochs/{epoch}/sign:
    parameters: [{$ref: "#/components/parameters/Epoch"}]
    post:
      operationId: signMessage
      summary: Sign a message with this node's share
      description: |
        Signs the ASCII bytes `tuvara/sign/v1:` followed by the SHA-256 of the message, under
        `BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_NUL_`. 409 in standby, after a cancellation, and unless the state is `succeeded`.
      security: [{token: []}]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [message], properties: {message: {$ref: "#/components/schemas/Bytes"}}}
      responses:
        "200": {$ref: "#/components/responses/PartialSignature"}
        "400": {$ref: "#/components/responses/Malformed"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Invalid"}
        default: {$ref: "#/components/responses/Error"}
  /v1/beacon/latest:
    get:
      operationId: getLatestRound
      summary: Get the active epoch's newest round
      description: 503 if there is none, or if it is clock-paced and more than two periods old. A chain-paced round has no time.
      responses:
        "200": {$ref: "#/components/responses/Round"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /v1/epochs/{epoch}/beacon/chains:
    parameters: [{$ref: "#/components/parameters/Epoch"}]
    get:
      operationId: listBeaconChains
      summary: List the beacon's one chain hash
      responses:
        "200": {$ref: "#/components/responses/BeaconChains"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/ChainPaced"}
        default: {$ref: "#/components/responses/Error"}
  /v1/epochs/{epoch}/beacon/info:
    parameters: [{$ref: "#/components/parameters/Epoch"}]
    get:
      operationId: getBeaconInfo
      summary: Get the beacon's parameters in drand's format
      responses:
        "200": {$ref: "#/components/responses/BeaconInfo"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/ChainPaced"}
        default: {$ref: "#/components/responses/Error"}
  /v1/epochs/{epoch}/beacon/health:
    parameters: [{$ref: "#/components/parameters/Epoch"}]
    get:
      operationId: getBeaconHealth
      summary: Get the newest and the due round numbers
      responses:
        "200": {$ref: "#/components/responses/BeaconHealth"}
        "404": {$ref: "#/components/responses/NotFound"}
        "410": {$ref: "#/components/responses/Pruned"}
        "503": {$ref: "#/components/responses/BeaconHealth"}
        default: {$ref: "#/components/responses/Error"}
  /v1/epochs/{epoch}/beacon/public/latest:
    parameters: [{$ref: "#/components/parameters/Epoch"}]
    get:
      operationId: getLatestBeaconRound
      summary: Get the newest beacon round
      responses:
        "200": {$ref: "#/components/responses/BeaconRound"}
        "404": {$ref: "#/components/responses/NotFound"}
        "410": {$ref: "#/components/responses/Pruned"}
        default: {$ref: "#/components/responses/Error"}
  /v1/epochs/{epoch}/beacon/public/{round}:
    parameters: [{$ref: "#/components/parameters/Epoch"}, {$ref: "#/components/parameters/Round"}]
    get:
      operationId: getBeaconRound
      summary: Get one beacon round
      description: 404 if the round is not due on this node. 503 if it is due and missing, or if the node has not caught up since its start.
      responses:
        "200": {$ref: "#/components/responses/BeaconRound"}
        "400": {$ref: "#/components/responses/Malformed"}
        "404": {$ref: "#/components/responses/NotFound"}
        "410": {$ref: "#/components/responses/Pruned"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /v1/epochs/{epoch}/beacon/{chain_hash}/info:
    parameters: [{$ref: "#/components/parameters/Epoch"}, {$ref: "#/components/parameters/ChainHash"}]
    get:
      operationId: getBeaconInfoByHash
      summary: Get the beacon's parameters in drand's format, if the chain hash matches
      responses:
        "200": {$ref: "#/components/responses/BeaconInfo"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/ChainPaced"}
        default: {$ref: "#/components/responses/Error"}
  /v1/epochs/{epoch}/beacon/{chain_hash}/health:
    parameters: [{$ref: "#/components/parameters/Epoch"}, {$ref: "#/components/parameters/ChainHash"}]
    get:
      operationId: getBeaconHealthByHash
      summary: Get the newest and the due round numbers, if the chain hash matches
      responses:
        "200": {$ref: "#/components/responses/BeaconHealth"}
        "404": {$ref: "#/components/responses/NotFound"}
        "410": {$ref: "#/components/responses/Pruned"}
        "409": {$ref: "#/components/responses/ChainPaced"}
        "503": {$ref: "#/components/responses/BeaconHealth"}
        default: {$ref: "#/components/responses/Error"}
  /v1/epochs/{epoch}/beacon/{chain_hash}/public/latest:
    parameters: [{$ref: "#/components/parameters/Epoch"}, {$ref: "#/components/parameters/ChainHash"}]
    get:
      operationId: getLatestBeaconRoundByHash
      summary: Get the newest beacon round, if the chain hash matches
      responses:
        "200": {$ref: "#/components/responses/BeaconRound"}
        "404": {$ref: "#/components/responses/NotFound"}
        "410": {$ref: "#/components/responses/Pruned"}
        "409": {$ref: "#/components/responses/ChainPaced"}
        default: {$ref: "#/components/responses/Error"}
  /v1/epochs/{epoch}/beacon/{chain_hash}/public/{round}:
    parameters: [{$ref: "#/components/parameters/Epoch"}, {$ref: "#/components/parameters/ChainHash"}, {$ref: "#/components/parameters/Round"}]
    get:
      operationId: getBeaconRoundByHash
      summary: Get one beacon round, if the chain hash matches
      responses:
        "200": {$ref: "#/components/responses/BeaconRound"}
        "400": {$ref: "#/components/responses/Malformed"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/ChainPaced"}
        "410": {$ref: "#/components/responses/Pruned"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /v1/validators:
    get:
      operationId: getValidators
      summary: Get the registry, sorted by ID
      responses:
        "200": {$ref: "#/components/responses/Registry"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: putValidators
      summary: Replace the registry
      description: Durable and idempotent. A lower height, other content at the same height, or a network with a schedule is 409.
      parameters:
        - {name: force, in: query, description: "Accept any height, to repair a mistaken one.", schema: {type: boolean, default: false}}
      security: [{token: []}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Registry"}}}
      responses:
        "200": {$ref: "#/components/responses/Height"}
        "400": {$ref: "#/components/responses/Malformed"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "409": {$ref: "#/components/responses/Conflict"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Invalid"}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: patchValidators
      summary: Change the registry
      description: >-
        Durable. Removes, and then adds, so a validator in both lists gets a new key. 409 unless the node has previous_height,
        holds every removed ID and then lacks every added one; so a repeated call is 409. A network with a schedule is 409.
      security: [{token: []}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RegistryChange"}}}
      responses:
        "200": {$ref: "#/components/responses/Height"}
        "400": {$ref: "#/components/responses/Malformed"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "409": {$ref: "#/components/responses/Conflict"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Invalid"}
        default: {$ref: "#/components/responses/Error"}
  /v1/addresses:
    get:
      operationId: getAddresses
      summary: Get the address table, this node's record included
      responses:
        "200": {$ref: "#/components/responses/AddressRecords"}
        default: {$ref: "#/components/responses/Error"}
  /v1/addresses/{id}:
    get:
      operationId: getAddress
      summary: Get one validator's address record
      parameters:
        - {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/ValidatorID"}}
      responses:
        "200": {$ref: "#/components/responses/AddressRecord"}
        "400": {$ref: "#/components/responses/Malformed"}
        "404": {$ref: "#/components/responses/NotFound"}
        default: {$ref: "#/components/responses/Error"}
  /v1/node/addresses:
    put:
      operationId: putAddresses
      summary: Publish this node's addresses until its next start
      description: Replies when the record is durable. 409 in standby.
      security: [{token: []}]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [addresses], properties: {addresses: {$ref: "#/components/schemas/Addresses"}}}
      responses:
        "200": {$ref: "#/components/responses/AddressRecord"}
        "400": {$ref: "#/components/responses/Malformed"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "409": {$ref: "#/components/responses/Conflict"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Invalid"}
        default: {$ref: "#/components/responses/Error"}
  /v1/node/sign:
    post:
      operationId: signStatement
      summary: Sign a message with this node's identity key
      description: Signs `"tuvara/statement/v1" || 0x00 || u32(length of chain_id) || chain_id || SHA-256(message)`.
      security: [{token: []}]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [message], properties: {message: {$ref: "#/components/schemas/Bytes"}}}
      responses:
        "200":
          description: The signature.
          content:
            application/json:
              schema:
                type: object
                required: [id, signature]
                properties:
                  id: {$ref: "#/components/schemas/ValidatorID"}
                  signature: {$ref: "#/components/schemas/Signature"}
        "400": {$ref: "#/components/responses/Malformed"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "422": {$ref: "#/components/responses/Invalid"}
        default: {$ref: "#/components/responses/Error"}
  /v1/node/checks:
    get:
      operationId: runChecks
      summary: Run the diagnostics of `tuvara doctor`
      responses:
        "200": {$ref: "#/components/responses/Checks"}
        default: {$ref: "#/components/responses/Error"}
  /v1/peers:
    get:
      operationId: getPeers
      summary: List open connections
      responses:
        "200": {$ref: "#/components/responses/Peers"}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      operationId: getStatus
      summary: Get this node's status
      responses:
        "200": {$ref: "#/components/responses/Status"}
        default: {$ref: "#/components/responses/Error"}
  /v1/health:
    get:
      operationId: getHealth
      summary: List the health conditions that hold now
      responses:
        "200": {$ref: "#/components/responses/Conditions"}
        default: {$ref: "#/components/responses/Error"}
  /v1/events:
    get:
      operationId: streamEvents
      summary: Stream state changes
      parameters:
        - name: kind
          in: query
          description: Repeatable. The default is `epoch`, `standby` and `registry`.
          schema: {type: array, items: {$ref: "#/components/schemas/EventKind"}}
      responses:
        "200":
          description: Server-sent events. The event name is the kind, and the data is an `Event`.
          content: {text/event-stream: {schema: {type: string}}}
        "422": {$ref: "#/components/responses/Invalid"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /livez:
    get:
      operationId: checkLive
      summary: Check that the process serves requests
      responses:
        "200": {$ref: "#/components/responses/Health"}
        default: {$ref: "#/components/responses/Error"}
  /readyz:
    get:
      operationId: checkReady
      summary: Check this node's own readiness
      description: A failed epoch, an unreachable peer or catching up does not make a node unready.
      responses:
        "200": {$ref: "#/components/responses/Health"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      operationId: getMetrics
      summary: Get Prometheus metrics
      responses:
        "200":
          description: The Prometheus text format.
          content: {text/plain: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /debug/pprof/:
    get:
      operationId: listProfiles
      summary: List the names of Go's profiles
      security: [{token: []}]
      responses:
        "200":
          description: The names.
          content:
            application/json:
              schema: {type: object, required: [profiles], properties: {profiles: {type: array, items: {type: string}}}}
        "401": {$ref: "#/components/responses/Unauthorized"}
        default: {$ref: "#/components/responses/Error"}
  /debug/pprof/{profile}:
    get:
      operationId: getProfile
      summary: Get one of Go's profiles of the process
      description: "`profile` (CPU) and `trace` are recorded for `seconds`, and are 409 during another recording. The others are snapshots."
      security: [{token: []}]
      parameters:
        - {name: profile, in: path, required: true, schema: {type: string}}
        - {name: seconds, in: query, description: 0 selects the default., schema: {type: integer, minimum: 0, maximum: 3600, default: 30}}
        - {name: debug, in: query, description: A positive value selects a snapshot's text format., schema: {type: integer, minimum: 0}}
      responses:
        "200":
          description: The input for `go tool pprof` or `go tool trace`.
          content: {application/octet-stream: {schema: {type: string, format: binary}}}
        "400": {$ref: "#/components/responses/Malformed"}
        "401": {$ref: "#/components/responses/Unauthorized"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Conflict"}
        "422": {$ref: "#/components/responses/Invalid"}
        default: {$ref: "#/components/responses/Error"}

components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: The content of the node's API token file.}

  parameters:
    Epoch: {name: epoch, in: path, required: true, schema: {$ref: "#/components/schemas/Unsigned"}}
    ChainHash: {name: chain_hash, in: path, required: true, schema: {$ref: "#/components/schemas/Hash"}}
    Round:
      name: round
      in: path
      required: true
      description: Round 1 is due at `epoch_start`, or in a chain-paced epoch at its release, and 0 is the newest. A request for a round that is due waits until it is ready.
      schema: {$ref: "#/components/schemas/Unsigned"}

  responses:
    Round:
      description: The round, with its epoch and due time.
      content: {application/json: {schema: {$ref: "#/components/schemas/Round"}}}
    Handover:
      description: The handover.
      content: {application/json: {schema: {$ref: "#/components/schemas/Handover"}}}
    Handovers:
      description: One page.
      content:
        application/json:
          schema: {type: object, required: [handovers], properties: {handovers: {type: array, items: {$ref: "#/components/schemas/Handover"}}}}
    MessageHash:
      description: The release is on disk.
      content: {application/json: {schema: {type: object, required: [message_hash], properties: {message_hash: {$ref: "#/components/schemas/Hash"}}}}}
    MessageSignature:
      description: The signature.
      content: {application/json: {schema: {$ref: "#/components/schemas/MessageSignature"}}}
    BeaconChains:
      description: The chain hashes.
      content: {application/json: {schema: {$ref: "#/components/schemas/BeaconChains"}}}
    BeaconHealth:
      description: The round numbers. The status is 503 if they differ by more than one.
      content: {application/json: {schema: {$ref: "#/components/schemas/BeaconHealth"}}}
    Conditions:
      description: The conditions, causes first. A healthy node has none.
      content: {application/json: {schema: {$ref: "#/components/schemas/Conditions"}}}
    Epoch:
      description: This node's view of the epoch.
      content: {application/json: {schema: {$ref: "#/components/schemas/Epoch"}}}
    Announcement:
      description: The announcement.
      content: {application/json: {schema: {$ref: "#/components/schemas/Announcement"}}}
    Certificate:
      description: The certificate.
      content: {application/json: {schema: {$ref: "#/components/schemas/Certificate"}}}
    BeaconInfo:
      description: The beacon's parameters.
      content: {application/json: {schema: {$ref: "#/components/schemas/BeaconInfo"}}}
    BeaconRound:
      description: The round.
      content: {application/json: {schema: {$ref: "#/components/schemas/BeaconRound"}}}
    Registry:
      description: The registry.
      content: {application/json: {schema: {$ref: "#/components/schemas/Registry"}}}
    AddressRecord:
      description: The durable record.
      content: {application/json: {schema: {$ref: "#/components/schemas/AddressRecord"}}}
    Status:
      description: The status.
      content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
    Epochs:
      description: The epochs.
      content:
        application/json:
          schema:
            type: object
            required: [epochs]
            properties:
              epochs: {type: array, items: {$ref: "#/components/schemas/EpochSummary"}}
    CeremonyID:
      description: The announcement or certificate is on disk.
      content:
        application/json:
          schema:
            type: object
            required: [ceremony_id]
            properties:
              ceremony_id: {$ref: "#/components/schemas/Hash"}
    Cancelled:
      description: The cancellation is on disk.
      content:
        application/json:
          schema:
            type: object
            required: [cancelled]
            properties:
              cancelled: {type: boolean}
    ReleaseMark:
      description: The higher of the chain node's release and the node's highest verified round.
      content:
        application/json:
          schema:
            type: object
            required: [round]
            properties:
              round: {$ref: "#/components/schemas/Unsigned"}
    Evidence:
      description: The proofs.
      content:
        application/json:
          schema:
            type: object
            required: [evidence]
            properties:
              evidence: {type: array, items: {$ref: "#/components/schemas/Evidence"}}
    Transcript:
      description: The messages.
      content:
        application/json:
          schema:
            type: object
            required: [messages]
            properties:
              messages: {type: array, items: {$ref: "#/components/schemas/SignedMessage"}}
    PartialSignature:
      description: The partial signature.
      content:
        application/json:
          schema:
            type: object
            required: [share_index, signature]
            properties:
              partials:
                type: array
                description: One for each of the member's shares, ascending. share_index and signature repeat the first.
                items:
                  type: object
                  required: [share_index, signature]
                  properties:
                    share_index: {$ref: "#/components/schemas/Unsigned"}
                    signature: {type: string, pattern: "^[0-9a-f]{192}$"}
              share_index: {$ref: "#/components/schemas/Unsigned"}
              signature: {$ref: "#/components/schemas/BLSSignature"}
    Height:
      description: The registry is on disk.
      content:
        application/json:
          schema:
            type: object
            required: [height]
            properties:
              height: {$ref: "#/components/schemas/Unsigned"}
    AddressRecords:
      description: The durable records.
      content:
        application/json:
          schema:
            type: object
            required: [records]
            properties:
              records: {type: array, items: {$ref: "#/components/schemas/AddressRecord"}}
    Checks:
      description: The results.
      content:
        application/json:
          schema:
            type: object
            required: [checks]
            properties:
              checks: {type: array, items: {$ref: "#/components/schemas/Check"}}
    Peers:
      description: The connections.
      content:
        application/json:
          schema:
            type: object
            required: [peers]
            properties:
              peers: {type: array, items: {$ref: "#/components/schemas/Peer"}}
    Health:
      description: The check passed.
      content:
        application/json:
          schema:
            type: object
            required: [ok]
            properties:
              ok: {type: boolean}
    Malformed:
      description: A parameter does not parse, or the body is not JSON.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Unauthorized:
      description: The bearer token is missing or wrong.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    NotFound:
      description: The node does not hold the object.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Conflict:
      description: The request contradicts the node's state.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    ChainPaced:
      description: The epoch is chain-paced, so it has neither the period nor the chain hash of drand's format.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Pruned:
      description: The retention limit has removed the data.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    TooLarge:
      description: The body exceeds its size limit.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Invalid:
      description: A field has an invalid value. Nothing was stored.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Unavailable:
      description: The node is not ready, is stopping or is at a concurrency limit.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Error:
      description: Any other error, such as 403 for a Host header that is not allowed.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}

  schemas:
    Unsigned: {type: integer, minimum: 0, description: Up to 64 bits.}
    Time: {type: string, format: date-time}
    Bytes: {type: string, pattern: "^([0-9a-fA-F]{2})*$"}
    Hash: {type: string, pattern: "^[0-9a-fA-F]{64}$", description: A SHA-256 digest.}
    ValidatorID: {type: string, pattern: "^[0-9a-fA-F]{64}$", description: An Ed25519 public key.}
    Point: {type: string, pattern: "^[0-9a-fA-F]{96}$", description: A compressed BLS12-381 G1 point.}
    Signature: {type: string, pattern: "^[0-9a-fA-F]{128}$", description: An Ed25519 signature.}
    BLSSignature: {type: string, pattern: "^[0-9a-fA-F]{192}$", description: A compressed BLS12-381 G2 point.}
    Addresses: {type: array, items: {type: string, example: "validator.example.org:7400"}}
    State: {type: string, enum: [running, succeeded, failed, timed_out, certified]}
    Phase:
      type: string
      enum: [waiting, catching_up, dealing, dealing_agreement, verifying, reporting, complaint_agreement,
        recovering, confirming, done, observing, standby]
    EventKind: {type: string, enum: [epoch, standby, registry, address, round, handover, message]}
    Error:
      type: object
      required: [error]
      properties:
        error: {type: string}
    Validator:
      type: object
      required: [id, encryption_key]
      properties:
        id: {$ref: "#/components/schemas/ValidatorID"}
        encryption_key: {$ref: "#/components/schemas/Point"}
    Registry:
      type: object
      required: [height, validators]
      properties:
        height: {$ref: "#/components/schemas/Unsigned"}
        validators: {type: array, minItems: 1, maxItems: 50000, items: {$ref: "#/components/schemas/Validator"}}
    RegistryChange:
      type: object
      required: [height, previous_height]
      properties:
        height: {$ref: "#/components/schemas/Unsigned"}
        previous_height: {$ref: "#/components/schemas/Unsigned"}
        add: {type: array, maxItems: 50000, items: {$ref: "#/components/schemas/Validator"}}
        remove: {type: array, maxItems: 50000, items: {$ref: "#/components/schemas/ValidatorID"}}
    Announcement:
      type: object
      required: [members, ceremony_start, ceremony_deadline, epoch_start]
      properties:
        epoch: {type: integer, description: "If present in a request, it must equal the epoch in the path."}
        members: {type: array, minItems: 4, maxItems: 2000, items: {$ref: "#/components/schemas/Member"}, description: "At most 1000 before version 3."}
        ceremony_start: {$ref: "#/components/schemas/Time"}
        ceremony_deadline: {$ref: "#/components/schemas/Time"}
        epoch_start: {$ref: "#/components/schemas/Time"}
        threshold: {type: integer, description: "In shares. From W-2f (the default) to W-f, where W is the total weight and f = (W-1)/3."}
        protocol_version: {type: integer, enum: [1, 2, 3], default: 1}
        beacon_period: {type: string, example: chain, description: 'Whole seconds such as "30s", or "chain". Required from version 2, and 422 in version 1.'}
        announced_at: {type: string, format: date-time, description: "When the chain decided it. At most ceremony_start, the default. 422 before version 3."}
        dealers: {type: string, enum: [all, threshold], description: "The default is all. 422 before version 3."}
    Member:
      type: object
      required: [id, encryption_key]
      properties:
        id: {$ref: "#/components/schemas/ValidatorID"}
        encryption_key: {$ref: "#/components/schemas/Point"}
        weight: {type: integer, minimum: 1, description: "The number of shares: at most f, and 4096 in total. The default is 1. 422 before version 3."}
    EpochSummary:
      type: object
      required: [epoch, state, phase, reason, ceremony_start, ceremony_deadline, epoch_start, member_count,
        share_index, cancelled, ceremony_id]
      properties:
        ceremony_id: {$ref: "#/components/schemas/Hash"}
        epoch: {$ref: "#/components/schemas/Unsigned"}
        state: {$ref: "#/components/schemas/State"}
        phase: {$ref: "#/components/schemas/Phase"}
        reason: {type: string, description: "What the node waits for, or why the ceremony has no key."}
        projected_finish: {$ref: "#/components/schemas/Time"}
        ceremony_start: {$ref: "#/components/schemas/Time"}
        ceremony_deadline: {$ref: "#/components/schemas/Time"}
        epoch_start: {$ref: "#/components/schemas/Time"}
        chain_paced: {type: boolean, description: "The first released round starts the epoch, and epoch_start only orders it."}
        member_count: {$ref: "#/components/schemas/Unsigned"}
        share_index: {type: integer, description: "The first share, from 1; 0 on a node that is not a member."}
        cancelled: {type: boolean}
        included: {type: boolean, description: "The chain node has sent the success certificate. Only in a clock-paced epoch of version 3."}
        group_key: {$ref: "#/components/schemas/Point"}
    Epoch:
      type: object
      required: [epoch, state, phase, reason, ceremony_start, ceremony_deadline, epoch_start, member_count,
        share_index, ceremony_id, waiting_for, threshold, commitments,
        verified_count, dealing_count, burn_cpu_s, check_s, evidence_count, dealing_round, complaint_round, pruned,
        members, timeline, cancelled]
      properties:
        epoch: {$ref: "#/components/schemas/Unsigned"}
        state: {$ref: "#/components/schemas/State"}
        phase: {$ref: "#/components/schemas/Phase"}
        reason: {type: string, description: "What the node waits for, or why the ceremony has no key."}
        projected_finish: {$ref: "#/components/schemas/Time"}
        ceremony_start: {$ref: "#/components/schemas/Time"}
        ceremony_deadline: {$ref: "#/components/schemas/Time"}
        epoch_start: {$ref: "#/components/schemas/Time"}
        chain_paced: {type: boolean, description: "The first released round starts the epoch, and epoch_start only orders it."}
        member_count: {$ref: "#/components/schemas/Unsigned"}
        share_index: {type: integer, description: "The first share, from 1; 0 on a node that is not a member."}
        cancelled: {type: boolean}
        included: {type: boolean, description: "The chain node has sent the success certificate. Only in a clock-paced epoch of version 3."}
        group_key: {$ref: "#/components/schemas/Point"}
        ceremony_id: {$ref: "#/components/schemas/Hash"}
        waiting_for: {type: array, items: {$ref: "#/components/schemas/ValidatorID"}}
        dealers: {type: string, enum: [all, threshold], description: "Omitted before version 3, where all members deal."}
        total_weight: {type: integer, description: "The number of shares. Omitted before version 3, where it is member_count."}
        threshold: {$ref: "#/components/schemas/Unsigned"}
        commitments: {type: array, items: {$ref: "#/components/schemas/Point"}}
        public_share: {$ref: "#/components/schemas/Point"}
        dealing_hash: {$ref: "#/components/schemas/Hash"}
        qualified: {type: array, items: {$ref: "#/components/schemas/ValidatorID"}}
        absent:
          type: array
          items: {$ref: "#/components/schemas/ValidatorID"}
          description: Omitted, like qualified and disqualified, if the node cannot know it. It lacks the members that were not asked to deal.
        missing:
          type: array
          items: {$ref: "#/components/schemas/ValidatorID"}
          description: The members that did not finish the step at which a ceremony without a key stopped.
        disqualified: {type: array, items: {$ref: "#/components/schemas/ValidatorID"}}
        verified_count: {$ref: "#/components/schemas/Unsigned"}
        dealing_count: {$ref: "#/components/schemas/Unsigned"}
        burn_cpu_s: {type: number}
        check_s: {type: number, description: "Time in the checks of dealings, without the burn."}
        evidence_count: {$ref: "#/components/schemas/Unsigned"}
        dealing_round: {$ref: "#/components/schemas/Unsigned"}
        complaint_round: {$ref: "#/components/schemas/Unsigned"}
        pruned: {type: boolean}
        released_round: {type: integer, description: "The release mark of a chain-paced epoch; omitted while it is 0."}
        members: {type: array, items: {$ref: "#/components/schemas/MemberProgress"}}
        timeline: {type: array, items: {$ref: "#/components/schemas/PhaseChange"}}
    MemberProgress:
      type: object
      required: [id, connected, dealt, reported, confirmed, aborted]
      properties:
        id: {$ref: "#/components/schemas/ValidatorID"}
        weight: {type: integer, description: "Omitted before version 3, where it is 1."}
        connected: {type: boolean}
        dealt: {type: boolean}
        reported: {type: boolean}
        confirmed: {type: boolean}
        aborted: {type: boolean}
        problem:
          type: string
          enum: [unreachable, announcement_missing, announcement_mismatch, encryption_key_mismatch, cpu_insufficient, not_voting]
          description: Only on a member, in the state running. Omitted if that member has none.
    PhaseChange:
      type: object
      required: [phase, at]
      properties:
        phase: {$ref: "#/components/schemas/Phase"}
        at: {$ref: "#/components/schemas/Time"}
    Certificate:
      type: object
      required: [epoch, ceremony_id, outcome, signatures]
      properties:
        epoch: {$ref: "#/components/schemas/Unsigned"}
        ceremony_id: {$ref: "#/components/schemas/Hash"}
        outcome: {type: string, enum: [success, failure]}
        group_key: {$ref: "#/components/schemas/Point"}
        commitments: {type: array, items: {$ref: "#/components/schemas/Point"}}
        transcript_hash: {$ref: "#/components/schemas/Hash"}
        qualified: {type: array, items: {type: integer}, description: "The dealers' first share indexes, ascending; only in a success of version 2 or 3."}
        disqualified: {type: array, items: {type: integer}, description: "The dealers' first share indexes, ascending; only in a success of version 2 or 3."}
        signatures: {type: array, items: {$ref: "#/components/schemas/MemberSignature"}}
    MemberSignature:
      type: object
      required: [share_index, signature]
      properties:
        share_index: {$ref: "#/components/schemas/Unsigned"}
        signature: {$ref: "#/components/schemas/Signature"}
    SignedMessage:
      type: object
      required: [kind, author, stage, round, body, signature, hash]
      properties:
        kind: {type: string, enum: [dealing, complaint, report, reveal, proposal, prevote, precommit, round_change, confirmation, abort]}
        author: {$ref: "#/components/schemas/ValidatorID"}
        stage: {$ref: "#/components/schemas/Unsigned"}
        round: {$ref: "#/components/schemas/Unsigned"}
        subject: {$ref: "#/components/schemas/Hash"}
        body: {$ref: "#/components/schemas/Bytes"}
        signature: {$ref: "#/components/schemas/Signature"}
        hash: {$ref: "#/components/schemas/Hash"}
    Evidence:
      type: object
      required: [kind, offender, messages]
      properties:
        kind: {type: string, enum: [invalid_dealing, false_complaint, conflicting_signatures]}
        offender: {$ref: "#/components/schemas/ValidatorID"}
        messages: {type: array, items: {$ref: "#/components/schemas/SignedMessage"}}
    BeaconInfo:
      type: object
      required: [public_key, period, genesis_time, hash, groupHash, schemeID, metadata]
      properties:
        public_key: {$ref: "#/components/schemas/Point"}
        period: {type: integer, description: "Seconds between rounds."}
        genesis_time: {type: integer, description: "Unix time of round 1."}
        hash: {$ref: "#/components/schemas/Hash"}
        groupHash: {$ref: "#/components/schemas/Hash"}
        schemeID: {type: string, enum: [pedersen-bls-unchained]}
        metadata: {type: object, required: [beaconID], properties: {beaconID: {type: string}}}
    BeaconRound:
      type: object
      required: [round, randomness, signature]
      properties:
        round: {$ref: "#/components/schemas/Unsigned"}
        randomness: {$ref: "#/components/schemas/Hash"}
        signature: {$ref: "#/components/schemas/BLSSignature"}
    Round:
      type: object
      required: [epoch, round, randomness, signature]
      properties:
        epoch: {$ref: "#/components/schemas/Unsigned"}
        round: {$ref: "#/components/schemas/Unsigned"}
        time: {$ref: "#/components/schemas/Time"}
        randomness: {$ref: "#/components/schemas/Hash"}
        signature: {$ref: "#/components/schemas/BLSSignature"}
    AddressRecord:
      type: object
      required: [id, version, addresses]
      properties:
        id: {$ref: "#/components/schemas/ValidatorID"}
        version: {$ref: "#/components/schemas/Unsigned"}
        addresses: {$ref: "#/components/schemas/Addresses"}
    Peer:
      type: object
      required: [id, kind, direction, address, connected_at, rtt_ms]
      properties:
        id: {$ref: "#/components/schemas/ValidatorID"}
        kind: {type: string, enum: [mesh, gossip]}
        direction: {type: string, enum: [inbound, outbound]}
        address: {type: string}
        connected_at: {$ref: "#/components/schemas/Time"}
        rtt_ms: {type: number}
    RoundSummary:
      type: object
      required: [round]
      properties:
        round: {$ref: "#/components/schemas/Unsigned"}
        time: {$ref: "#/components/schemas/Time"}
    BeaconChains: {type: array, items: {$ref: "#/components/schemas/Hash"}}
    BeaconHealth:
      type: object
      required: [current, expected]
      properties:
        current: {$ref: "#/components/schemas/Unsigned"}
        expected: {$ref: "#/components/schemas/Unsigned"}
        error: {type: string}
    Conditions:
      type: object
      required: [conditions]
      properties:
        conditions: {type: array, items: {$ref: "#/components/schemas/Condition"}}
    Condition:
      type: object
      required: [code, severity, message, action, since]
      properties:
        code: {type: string, example: beacon_stalled, description: "Listed in docs/operate/monitoring.md. Later versions may add codes."}
        severity: {type: string, enum: [warning, critical]}
        message: {type: string}
        action: {type: string, description: "What the operator should do."}
        epoch: {type: integer, description: "The epoch that the problem belongs to, if any."}
        since: {$ref: "#/components/schemas/Time"}
    Check:
      type: object
      required: [name, result, detail]
      properties:
        name: {type: string}
        result: {type: string, enum: [pass, warn, fail]}
        detail: {type: string}
        action: {type: string, description: "What the operator should do."}
    Status:
      type: object
      required: [id, chain_id, version, time, ready, reason, on_time, summary, conditions, addresses, record_count,
        validator_count, registry_height, registry_hash, gossip_peer_count, mesh_peer_count, expected_mesh_peer_count, dial_count,
        bytes_sent, bytes_received, standby, catching_up, clock_skew_s, active_epoch, announced_epochs, next_epoch]
      properties:
        id: {$ref: "#/components/schemas/ValidatorID"}
        chain_id: {type: string}
        version: {type: string}
        time: {$ref: "#/components/schemas/Time"}
        ready: {type: boolean}
        reason: {type: string, description: "Why ready is false."}
        on_time: {type: boolean, description: "True if the node is ready and has no condition."}
        summary: {type: string, description: "Explains on_time."}
        conditions: {type: array, items: {$ref: "#/components/schemas/Condition"}}
        pending_conditions:
          type: array
          items: {$ref: "#/components/schemas/Condition"}
          description: Conditions that hold now, but not yet for their delay.
        second_process_ip: {type: string, description: "The source of a recent probe by another process with this identity."}
        latest_round: {$ref: "#/components/schemas/RoundSummary"}
        addresses: {$ref: "#/components/schemas/Addresses"}
        record_count: {$ref: "#/components/schemas/Unsigned"}
        validator_count: {$ref: "#/components/schemas/Unsigned"}
        registry_height: {$ref: "#/components/schemas/Unsigned"}
        registry_hash: {$ref: "#/components/schemas/Hash", description: "SHA-256 of the registry's height as 8 big-endian bytes, then 256 hashes, one for each value of an id's first byte: the SHA-256 of those validators' id and encryption_key, in ascending order of id."}
        gossip_peer_count: {$ref: "#/components/schemas/Unsigned"}
        mesh_peer_count: {$ref: "#/components/schemas/Unsigned"}
        expected_mesh_peer_count: {$ref: "#/components/schemas/Unsigned"}
        dial_count: {$ref: "#/components/schemas/Unsigned"}
        bytes_sent: {$ref: "#/components/schemas/Unsigned"}
        bytes_received: {$ref: "#/components/schemas/Unsigned"}
        standby: {type: boolean}
        catching_up: {type: boolean}
        clock_skew_s: {type: number}
        active_epoch: {type: integer, nullable: true, description: "The last epoch that has started, has a key and is not cancelled."}
        announced_epochs: {type: array, items: {$ref: "#/components/schemas/Unsigned"}}
        next_epoch: {type: integer, nullable: true, description: "The last announced epoch whose ceremony has started, else the first."}
    Handover:
      type: object
      required: [previous_epoch, epoch, ceremony_id, group_key, epoch_start, beacon_period, signature]
      properties:
        previous_epoch: {type: integer, description: The epoch whose group key verifies the signature.}
        epoch: {$ref: "#/components/schemas/Unsigned"}
        ceremony_id: {$ref: "#/components/schemas/Hash"}
        group_key: {$ref: "#/components/schemas/Point"}
        epoch_start: {$ref: "#/components/schemas/Time"}
        beacon_period: {type: string, description: 'A duration such as "30s", or "chain".'}
        signature: {$ref: "#/components/schemas/BLSSignature"}
    MessageSignature:
      type: object
      required: [epoch, ceremony_id, index, message_hash, signature]
      properties:
        epoch: {$ref: "#/components/schemas/Unsigned"}
        ceremony_id: {$ref: "#/components/schemas/Hash"}
        index: {$ref: "#/components/schemas/Unsigned"}
        message_hash: {$ref: "#/components/schemas/Hash"}
        signature: {$ref: "#/components/schemas/BLSSignature"}
    Event:
      type: object
      required: [kind]
      properties:
        kind: {$ref: "#/components/schemas/EventKind"}
        epoch: {$ref: "#/components/schemas/EpochSummary"}
        standby: {type: boolean}
        registry_height: {$ref: "#/components/schemas/Unsigned"}
        record: {$ref: "#/components/schemas/AddressRecord"}
        round: {$ref: "#/components/schemas/Round"}
        handover: {$ref: "#/components/schemas/Handover"}
        message: {$ref: "#/components/schemas/MessageSignature"}
