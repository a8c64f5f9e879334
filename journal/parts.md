# Parts: a key from a third of the bytes

## Problem

At 512 members the dealings have 17 MB, which take a link of 25 Mbit/s 5.4 s. That was the limit of the whole handover. But half of a dealing is other members' shares, and a third of the
rest can be computed. The digest of version 3 and `dkg.Part` already allowed for that, and no ceremony used them.

## Design

A thin member fetches a packed part of each dealing, 11.8 kB instead of 33, and the remainders afterwards. In all it receives 15% fewer bytes, because the header stays packed.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What proves that the rest exists? | A member prevotes on its own only for whole dealings, and otherwise follows `f+1` prevotes. | An erasure code: every member would encode and hash more, and a late member would need `t` peers instead of one. |
| What is a part in the transcript? | The dealing's `Message` with a shorter body, completed in place. The burn's result belongs to its hash, so it cannot repeat. | A signed header without a body, spread like a vote: verification, complaints, evidence and the key would each have to wait for bodies. |
| How does a member with a part judge a complaint? | The complaint ends with its author's opening, under the author's signature. | Fetching the whole dealing first: a false complaint would make every thin member do that, and a withheld remainder would hide a true one. |
| What does evidence hold? | The header and the root, if the dealing is not whole | The member's own opening: the verifier would have to know whose it is. |
| Does a source keep trees or packed headers? | No. A part takes about 0.15 ms to cut, and the mean member serves 128. | A cache: 15 kB per dealing, for 20 ms |

**Why a part and the whole agree.** A verdict reads the header and the recipient's ciphertexts, and the digest binds both. Any 32 bytes are a ciphertext, so no other member's part can make a dealing malformed. A
header that cannot be packed is sent as it is. A dealer can sign a root that has no whole dealing, but then nobody prevotes for it.

## Its own gain

`TestMeasureLoad` with `-sim.load-size=512 -sim.seeds=1-3` at 04cd2d43: three regions, a quarter of the members on 25 Mbit/s, no burn. "Without" sets `maxBurnWithParts` to 0, and changes nothing else.
The model charges for packing and unpacking. Seconds to the key:

| Scenario | Parts | Half | 90% | Last | Most that one member sent, MB |
|---|---|---|---|---|---|
| `thin_links` | Without | 3.6 | 6.7 | 7.0, 6.9, 7.0 | 31 to 32 |
| | With | 3.5 to 3.6 | 3.5 to 3.6 | **3.9, 3.9, 3.8** | 27 to 32 |
| `thin_links_stop`: 170 stop | Without | 7.4 to 7.5 | 7.5 | 7.5, 7.5, 7.5 | 36 to 54 |
| | With | 4.9 to 5.1 | 5.0 to 5.2 | **5.0, 5.2, 5.0** | 57 to 62 |

A thin link's limit falls from 5.4 to 1.9 s. Without a fault the thin members now finish within 0.4 s of the median. With the stop every quorum needs them, so their download and the later
steps add up, and the busiest source sends more. An earlier run of that scenario took 6.2 s, when remainders still shared the link with the votes; among other changes they now wait for the certificate.

Real processes got their keys beside four malicious members of 13 with each of the strategies `wrong_cuts`, `parts_only_dealer`, `parts_only_cheater` and `decoy_part`, in one run each:

```sh
go test -tags e2e ./test/malicious -run 'HonestProcesses/.*(cuts|part)' -malicious.members=13 -malicious.version=3
```

## What I had wrong

1. **A part as an ordinary dealing.** My first plan inserted it like one. But a member cannot forward a part. A dealer could show one member a conflict that nobody else ever sees; that member omits the dealer, the others
   require it, and only some proposers can succeed. So a part is in no inventory and no conflict until it is whole, and a dealer has at most one.
2. **Parts with any burn.** For the same reason the limits on wasted burns do not see a decoy part: `f` dealers could add `f` burns for everyone. With the default burn a part gains nothing either, because one burn outlasts the
   download of 200 dealings. Members therefore accept parts only below 10 ms per worker, which bounds the waste to 1.7 s at 512. **With the default burn this feature is idle.**
3. **"A part is not missing."** That kept syncs from fetching the header again. But in 7 of 401 simulated runs, members then stayed without the rest for good: their requests by dealer had used up the connections' quotas.
   A part now counts as missing unless a credible peer offers its remainder.

The simulated fault that withholds remainders also left 9 of 901 runs without a key, because lost replies had used up a quota that never refilled. It now refills.


## Open

On separate machines at 1,000 members, all with fast links, two of three profiled members had also turned to parts. Unpacking was 4 and 8% of their profiles. Presumably a busy core looks like a
congested link. They then handle a third of the bytes before their key, so I do not know whether that is a loss.
