/*
 * The end of an epoch in internal/protocol/beacon, for two honest members. Malicious ones have signed every round, so one
 * honest signature completes it.
 *
 * The epoch is clock-paced or chain-paced, and its successor starts at the time of round TRUE_END + 1. Each
 * honest member receives the successor's key at any time or never, and sees a
 * round of a chain-paced successor at any time after its start. A member's release mark is raised by its ticker, or by its
 * chain node. Member 0 also stores and serves rounds, and restarts, which loses its releases and its unsynced rounds.
 *
 *   G9   dueRoundIsSigned, extensionNeedsStalePlan
 *   G10  servedRoundIsStored, dueRoundIsNotDenied
 *   G11  signatureIsDue
 */

#define HONEST_COUNT 2
#define LAST_ROUND 3
#define TRUE_END 1

/* A set of rounds is a bit mask. */
#define toSet(round) (1 << ((round) - 1))
#define selectUpTo(round) ((1 << (round)) - 1)
#define isSubset(subset, set) (((subset) & ~(set)) == 0)
#define findHighest(set) ((set) >= 4 -> 3 : ((set) >= 2 -> 2 : (set)))
#define minimum(a, b) ((a) < (b) -> (a) : (b))

bool isChainPaced, isSuccessorChainPaced;
/* dueRound is the highest round that the true time or the chain has made due. */
byte dueRound, completed;
byte mark[HONEST_COUNT], highest[HONEST_COUNT];
bool hasSuccessorKey[HONEST_COUNT], hasSuccessorRound[HONEST_COUNT];
/* The rounds that a member signed while it lacked the proof of the end. */
byte signedWhileStale;

/* The rounds of member 0. released outlasts a restart, because its client remembers. */
byte verified, synced, served, released;
bool isSyncedWithChain = true;

hidden byte round;

#ifdef IGNORE_OWN_END
#define hasScheduledEnd(member) false
#else
#define hasScheduledEnd(member) (hasSuccessorKey[member] && !isSuccessorChainPaced)
#endif
#if defined(IGNORE_SUCCESSOR_ROUND)
#define isStopped(member) false
#elif defined(STOP_AT_SUCCESSOR_KEY)
#define isStopped(member) (hasSuccessorKey[member] && isSuccessorChainPaced)
#else
#define isStopped(member) hasSuccessorRound[member]
#endif
#ifdef STOP_RELEASED_ROUNDS
#define HAS_NO_END false
#else
#define HAS_NO_END isChainPaced
#endif
#define getLastRound(member) \
  (HAS_NO_END -> LAST_ROUND : (isStopped(member) -> highest[member] : (hasScheduledEnd(member) -> TRUE_END : LAST_ROUND)))
#ifdef SIGN_ABOVE_MARK
#define selectSignable(member) selectUpTo(getLastRound(member))
#else
#define selectSignable(member) selectUpTo(minimum(mark[member], getLastRound(member)))
#endif

#ifdef SERVE_BEFORE_SYNC
#define SERVABLE verified
#else
#define SERVABLE synced
#endif
/* The rounds for which member 0 replies 404. */
#ifdef DENY_AFTER_START
#define DENIED (~synced & ~selectUpTo(mark[0]))
#else
#define DENIED (isSyncedWithChain -> ~synced & ~selectUpTo(mark[0]) : 0)
#endif

#define hasProofOfEnd(member) (isSuccessorChainPaced -> hasSuccessorRound[member] : hasSuccessorKey[member])

#define signRound(member, number) \
  :: (selectSignable(member) & toSet(number)) != 0 -> \
     if \
     :: !hasProofOfEnd(member) && (completed & toSet(number)) == 0 -> signedWhileStale = signedWhileStale | toSet(number) \
     :: else \
     fi; \
     completed = completed | toSet(number)

#define changeMember(member) \
  :: mark[member] < dueRound -> mark[member] = dueRound \
  :: hasSuccessorKey[member] = true \
  :: isSuccessorChainPaced && hasSuccessorKey[member] && dueRound > TRUE_END -> hasSuccessorRound[member] = true \
  :: isSuccessorChainPaced -> highest[member] = findHighest(completed) \
  signRound(member, 1) \
  signRound(member, 2) \
  signRound(member, 3)

#define checkProperty(name, condition) name = (condition); assert(name)

active proctype Network() {
  bool signatureIsDue = true, dueRoundIsSigned = true, extensionNeedsStalePlan = true;
  bool servedRoundIsStored = true, dueRoundIsNotDenied = true;
  if
  :: isChainPaced = true
  :: skip
  fi;
  if
  :: isSuccessorChainPaced = true
  :: skip
  fi;
  do
  :: atomic {
       if
       :: dueRound < LAST_ROUND -> dueRound++
       changeMember(0)
       changeMember(1)
       :: isChainPaced && !isSuccessorChainPaced -> verified = verified | completed
       :: synced = verified
       :: served = served | SERVABLE
       :: isChainPaced && mark[0] == dueRound -> released = selectUpTo(mark[0]); isSyncedWithChain = true
       :: /* Restart. */
          verified = synced; mark[0] = 0; isSyncedWithChain = false
       fi;
       skip;
       d_step {
         checkProperty(signatureIsDue, isSubset(completed, selectUpTo(dueRound)));
         /* Nothing stops a released round, and only proof stops a clock: no round up to the true end is left unsigned. */
         round = (isChainPaced -> mark[1] : (hasSuccessorRound[1] -> 0 : minimum(mark[1], TRUE_END)));
         checkProperty(dueRoundIsSigned, isSubset(selectUpTo(round), selectSignable(1)));
         /* The highest round after the true end has the signature of a member that lacked the proof of that end. */
         round = findHighest(completed);
         checkProperty(extensionNeedsStalePlan, isChainPaced || round <= TRUE_END || (signedWhileStale & toSet(round)) != 0);
         checkProperty(servedRoundIsStored, isSubset(served, synced));
         checkProperty(dueRoundIsNotDenied, (released & DENIED) == 0)
       }
     }
  od
}
