# Failure by majority, and votes by tenure

## Problem

A success took `q` confirmations and a failure `f+1` aborts. Those overlap in one signer, so one validator that ran twice could complete both.
The voting right prevented that, but a member that moved without its disk then never voted again without its operator. Such members add up, until no key forms.

## Options

| Failure certificate | Double signers for two outcomes, of 4 and 150 | Cost |
|---|---|---|
| `f+1` aborts, with the voting right | 1 and 1 | Moved members stop voting. |
| `2f+1` aborts | 2 and 50 | At 150 it forms only if 50 or 51 members are down. |
| None: the chain cancels | No second outcome | `failed` and exit code 3 go, and a schedule cannot declare a failure. |
| **A majority** | **2 and 27** | A minority stays `timed_out`. At 4 members the majority is the quorum, so absent members alone never give `failed`. |

The numbers are computed. `spec/certificates.pml` checks the last row for 4 to 16 and 150 members: the certificates exclude each other with one double
signer fewer, and do not with that many at 4, 5, 6, 13 and 150. `TestBothCertificatesNeedEnoughDoubleSigners` shows both sides on the code, at 4 to 13 members.

## Decisions in detail

- **The waits before an abort stay:** 20 s of dialing, and the sync with every other member that answers. The majority alone would do among
  upgraded nodes. But in versions 1 and 2, `f` malicious members make a valid certificate from one honest abort (`IGNORE_PENDING_PEERS` in `spec/abort.pml`).
- **An active directory keeps voting when a vote arrives that it lacked.** It adopts the vote. Before, it stopped for good, which cost a voter for every restored backup.
  It still never aborts then.
- **A spare's dealing or report no longer prevents an abort.** Otherwise a time in standby would end the permission.
- **A first directory holds back its dealing until it has caught up.** The dealing is deterministic, so after signing it, the directory could not recognize an earlier one's.
- **Both of its verdicts are stored.** The plan was to store only "first". But a foreign message is on the own disk after a restart, where it looks like
  an own one (`REFUTATION_NOT_STORED` in `spec/failover.pml`).
- **`not_voting` reuses the wire code of `takeover_unconfirmed`,** so the previous release counts it towards `quorum_at_risk` too.
- **`missing` names a member that answered and cast no vote.** It used to name only disconnected members if an agreement lacked votes.

## Wrong guesses

- The first property of `spec/abort.pml` said that nobody aborts while a connected honest member holds the success. That member may be connected to others
  only: the aborting one can sync with one honest peer, lose its links, and complete its majority with a malicious one. The majority makes that abort harmless.
- Events lacked `catching_up` not because the phase was short, but because a loaded ceremony was already in it, so no change was ever published.
  Publishing the first phase then hid the seeded bug `runtime/ignores_must_sync`, whose test needed an empty commit queue.
