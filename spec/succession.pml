/*
 * The rule of internal/protocol/beacon/succession.go, for one member of a clock-paced epoch whose chain node may be behind.
 * ends.pml models the count of the statements; here one peer stands for f+1 honest members, or for the non-members that agree.
 *
 * The chain certifies the successor FIRST, cancels it, and certifies SECOND. The member and the peer each follow these steps
 * at their own pace. SECOND may have the start of FIRST, and FIRST may be chain-paced. The member may restart at any time.
 * A reply arrives within the member's wait.
 *
 *   endIsRespected   once a live peer knows SECOND, the member signs no round after that end, except while the peer's first
 *                    statement of it is in transit
 *   epochResumes     a member that knows of the cancellation is not stopped by a peer that only lacks it, and no member by
 *                    one that has stopped answering
 */

#define NO_SUCCESSOR 0
#define FIRST 1
#define CANCELLED 2
#define SECOND 3

/* Each step is one of the four values above. statement is the successor that the peer has last named. */
byte memberStep, peerStep, statement;
bool hasSameStart, isFirstChainPaced, hasEpochStarted, hasFirstStarted, isRunning, wasIdle, isWaiting, isInTransit;
/* isPeerGone means that the peer has left all requests unanswered for the time in which a statement expires. */
bool isPeerGone;

#define getStatement (peerStep == CANCELLED || isPeerGone -> NO_SUCCESSOR : peerStep)
#define isSuperseded (memberStep == FIRST && hasFirstStarted)

#if defined(SKIP_REQUEST_AT_EPOCH_START)
#define mustRun (hasEpochStarted && !isSuperseded)
#elif defined(STOP_AFTER_CHAIN_PACED)
#define mustRun (!isSuperseded && !(isFirstChainPaced && hasFirstStarted && memberStep >= FIRST))
#else
#define mustRun (!isSuperseded)
#endif

#if defined(SKIP_REQUEST_AT_EPOCH_START)
#define mustAsk (!wasIdle || memberStep != NO_SUCCESSOR)
#elif defined(SKIP_REQUEST_AT_RESUMPTION)
#define mustAsk (!wasIdle)
#else
#define mustAsk true
#endif

#if defined(IGNORE_BY_START)
#define isIgnored (memberStep >= CANCELLED && (statement == FIRST || hasSameStart))
#elif defined(IGNORE_NONE)
#define isIgnored false
#else
#define isIgnored (statement <= memberStep)
#endif

#define isStopped (isRunning && statement != NO_SUCCESSOR && !isIgnored)
#define signsWithoutEnd (hasEpochStarted && (memberStep == NO_SUCCESSOR || memberStep == CANCELLED) && !isWaiting && !isStopped)

#define checkProperty(name, condition) name = (condition); assert(name)

active proctype Member() {
  bool endIsRespected = true, epochResumes = true;
  if :: hasSameStart = true :: skip fi;
  if :: isFirstChainPaced = true :: skip fi;
  do
  :: atomic {
       if
       :: memberStep < SECOND -> memberStep++
       :: peerStep < SECOND -> peerStep++; isInTransit = true
       :: !hasEpochStarted -> hasEpochStarted = true
       :: hasEpochStarted && !hasFirstStarted -> hasFirstStarted = true
       :: isInTransit || isWaiting -> statement = getStatement; isInTransit = false; isWaiting = false
#ifdef NEVER_EXPIRE
       :: isPeerGone = true
#else
       :: isPeerGone = true; statement = NO_SUCCESSOR
#endif
       :: isRunning = false; wasIdle = false; isInTransit = false; statement = NO_SUCCESSOR /* restart */
       fi;
       if
       :: !mustRun -> isRunning = false; wasIdle = true; isWaiting = false; statement = NO_SUCCESSOR
       :: mustRun && !isRunning -> isRunning = true; isWaiting = mustAsk
       :: else
       fi;
       checkProperty(endIsRespected, peerStep != SECOND || isInTransit || isPeerGone || !signsWithoutEnd);
       checkProperty(epochResumes, !isStopped || (!isPeerGone && (memberStep != CANCELLED || peerStep == SECOND)))
     }
  od
}
