/*
 * What a returning member obtains from one holder: the retention of internal/protocol/handover, the pruning markers of
 * internal/service/epochs, gossip's certificates, and the admission of a validator that has left the registry.
 *
 * The chain starts EPOCH_COUNT epochs in order, all with the same pacing. Each succeeds or fails, the first may get
 * both certificates, and any may be cancelled at any time. The holder has the chain's state and all data. The
 * member gets the announcements in order, and each certificate from its chain node at any time, or never.
 * It prunes at any time, may raise its retention, and may leave the registry. Both are members of every epoch.
 *
 * The properties hold whenever the member can take no further step with the holder. They are stated on the true
 * outcomes of the epochs that the member has been announced:
 *   certificateIsObtained, roundsAreObtained, shareIsObtained   within the member's retention
 *   expiredRoundsAreMarked                                      outside it
 * transcriptIsKept always holds: only later epochs with a key, or its own failure certificate, expire an epoch with a key.
 */

#define EPOCH_COUNT 4
/* The number of last epochs that gossip offers whatever their outcome. */
#define RECENT_COUNT 2

/* A set of epochs is a bit mask. Bits ascend in the order of epoch_start. */
#define countEpochs(set) (((set) & 1) + (((set) >> 1) & 1) + (((set) >> 2) & 1))
#define selectIfYounger(epoch, counted, limit) ((countEpochs((counted) >> (epoch + 1)) < (limit)) << epoch)
/* The epochs that fewer than limit epochs of counted follow. */
#define selectYounger(counted, limit) (selectIfYounger(0, counted, limit) | selectIfYounger(1, counted, limit) | selectIfYounger(2, counted, limit) | 8)

bool isChainPaced;
byte chainAnnounced, chainSucceeded, chainFailed;

byte announced, succeeded, failed, cancelled, verified;
byte shares, rounds, transcriptPruned, roundsPruned;
byte retainCount = 1;
bool isRegistered = true, isPruningDue;

/* Results of computePlan, and temporaries. They are used within one step only. */
hidden byte started, keptTranscripts, keptRounds, meshSet, agedByEligible, holderEligible, holderMesh, offered, readable;
hidden byte newCertificates, newRounds, newShares, resumedRounds, resumedTranscripts, expectedSet, hasLink;

inline computePlan() {
  started = succeeded & ~cancelled;
  started = (isChainPaced -> started & (verified | ~selectYounger(started & verified, 1)) : started);
  agedByEligible = succeeded | ~failed;
  meshSet = announced & ~cancelled & ((succeeded & selectYounger(started, 1)) | selectYounger(announced & ~cancelled, 1));
  keptRounds = meshSet | (agedByEligible & selectYounger(started, retainCount + 1)) | selectYounger(announced, retainCount + 1);
#ifdef UNKNOWN_AGES_LIKE_FAILED
  agedByEligible = succeeded;
#endif
  keptTranscripts = meshSet | (agedByEligible & selectYounger(started, retainCount)) | selectYounger(announced, retainCount)
}

/* computeSteps finds what the member can do next. */
inline computeSteps() {
  computePlan();
  holderEligible = chainSucceeded & ~cancelled;
  holderMesh = holderEligible & selectYounger(holderEligible, 1);
#ifdef REFUSE_FORMER_MEMBER
  hasLink = isRegistered;
#else
  hasLink = true;
#endif
#if defined(WINDOW_COUNTS_FAILED_EPOCHS)
  offered = selectYounger(chainAnnounced, RECENT_COUNT);
#elif defined(WINDOW_OMITS_CANCELLED_EPOCHS)
  offered = ~cancelled;
#elif defined(ANSWER_ONLY_IN_WINDOW)
  offered = selectYounger(chainAnnounced, RECENT_COUNT) | selectYounger(holderEligible, 2);
#else
  offered = selectYounger(chainAnnounced, RECENT_COUNT) | selectYounger(holderEligible, 2) | keptRounds;
#endif
#ifdef HOLD_MESH_OF_RETIRED_EPOCH
  readable = ~meshSet | holderMesh;
#else
  readable = announced;
#endif
  newCertificates = (hasLink -> announced & chainSucceeded & offered & ~succeeded : 0);
  newRounds = (hasLink -> succeeded & keptRounds & ~roundsPruned & ~rounds : 0);
  /* The holder's address comes from gossip. */
  newShares = (hasLink -> succeeded & ~cancelled & keptTranscripts & ~transcriptPruned & readable & ~shares : 0);
#ifdef RESUME_ONLY_ACTIVE_EPOCH
  resumedRounds = roundsPruned & started & selectYounger(started, 1);
#else
  resumedRounds = roundsPruned & keptRounds;
#endif
#ifdef TRANSCRIPT_MARKER_IS_FINAL
  resumedTranscripts = 0
#else
  resumedTranscripts = transcriptPruned & keptTranscripts & succeeded & ~cancelled & ~shares
#endif
}

#define checkProperty(name, condition) name = (condition); assert(name)

inline checkProperties() {
  computeSteps();
  expectedSet = announced & chainSucceeded & ~cancelled;
  checkProperty(transcriptIsKept, (expectedSet & ~failed & selectYounger(expectedSet, retainCount) & ~keptTranscripts) == 0);
  if
  :: !isPruningDue && (newCertificates | newRounds | newShares | resumedRounds | resumedTranscripts) == 0 ->
     started = announced & chainSucceeded & ~cancelled;
     expectedSet = announced & chainSucceeded & (succeeded | ~failed) & selectYounger(started, retainCount + 1);
     checkProperty(certificateIsObtained, (expectedSet & ~succeeded) == 0);
     checkProperty(roundsAreObtained, (expectedSet & ~rounds) == 0);
     checkProperty(shareIsObtained, (expectedSet & ~cancelled & selectYounger(started, retainCount) & ~shares) == 0);
     checkProperty(expiredRoundsAreMarked, (succeeded & ~keptRounds & ~roundsPruned) == 0)
  :: else
  fi
}

#ifdef CERTIFICATE_TRIGGERS_NO_PRUNING
#define storeCertificate(set) succeeded = succeeded | set
#else
#define storeCertificate(set) succeeded = succeeded | set; isPruningDue = true
#endif

#define changeEpoch(set) \
  :: d_step { (chainAnnounced & set) != 0 -> cancelled = cancelled | set; isPruningDue = true } \
  :: d_step { (announced & chainFailed & set) != 0 -> failed = failed | set; isPruningDue = true } \
  :: d_step { (announced & chainSucceeded & set) != 0 -> storeCertificate(set) }

#define startEpoch(isSuccess, isFailure) \
  :: d_step { \
       chainAnnounced < (1 << EPOCH_COUNT) - 1 -> \
       chainSucceeded = chainSucceeded | (isSuccess -> chainAnnounced + 1 : 0); \
       chainFailed = chainFailed | (isFailure -> chainAnnounced + 1 : 0); \
       chainAnnounced = 2 * chainAnnounced + 1 \
     }

active proctype Network() {
  bool certificateIsObtained = true, roundsAreObtained = true, shareIsObtained = true, expiredRoundsAreMarked = true;
  bool transcriptIsKept = true;
  if
  :: isChainPaced = true
  :: skip
  fi;
  if
  startEpoch(true, true)
  startEpoch(true, false)
  fi;
  do
  :: atomic {
       if
       startEpoch(true, false)
       startEpoch(false, true)
       changeEpoch(1)
       changeEpoch(2)
       changeEpoch(4)
       changeEpoch(8)
       :: d_step { announced < chainAnnounced -> announced = 2 * announced + 1; isPruningDue = true }
       :: d_step { computeSteps(); shares = shares | newShares }
       :: d_step { computeSteps(); rounds = rounds | newRounds; verified = verified | (isChainPaced -> rounds : 0); isPruningDue = true }
       :: retainCount = 2
#ifdef REFUSE_FORMER_MEMBER
       :: isRegistered = false
#endif
       :: d_step {
            computePlan();
            transcriptPruned = transcriptPruned | (announced & ~keptTranscripts);
            roundsPruned = roundsPruned | (succeeded & ~keptRounds);
            rounds = rounds & keptRounds;
            isPruningDue = false
          }
       :: d_step { computeSteps(); roundsPruned = roundsPruned & ~resumedRounds; transcriptPruned = transcriptPruned & ~resumedTranscripts }
       fi;
       skip;
       d_step { checkProperties() }
     }
  od
}
