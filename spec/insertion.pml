/*
 * The rule of internal/protocol/beacon/succession.go for a member of a clock-paced epoch whose clock-paced successor was stored
 * on time and has started. As in succession.pml, one peer stands for f+1 honest members, or for the non-members that agree.
 * Those members may be of a later committee.
 *
 * The chain runs the chain-paced epoch FIRST before that successor, cancels it, runs RETRY, and cancels that too. The member
 * and the peer each follow these steps at their own pace, and the member may hold a signature of a round after their start.
 * Both may instead be clock-paced with one start, and the peer may have skipped RETRY. It then names RETRY only as the cause.
 * The member may lose all statements at any time, and a reply arrives within its wait. ends.pml confirms a disputed end.
 *
 *   endIsRespected        while the peer runs RETRY, a member that lacks it uses no signature of a later round, except while
 *                         the peer's first statement of it is in transit
 *   cancellationMovesEnd  a member that holds a cancellation disputes no end because of the cancelled epoch
 */

#define NO_CAUSE 0
#define FIRST 1
#define FIRST_CANCELLED 2
#define RETRY 3
#define RETRY_CANCELLED 4

/* statement is the cause in the peer's last statement. */
byte memberStep = FIRST, peerStep = FIRST, statement;
bool isRunning, isWaiting, isInTransit, hasEarlierSignature, isRetryUnnamed, isPeerInLaterCommittee;

#define getCause(step) (step == FIRST || step == RETRY -> step : NO_CAUSE)

#if defined(IGNORE_LOWER_BOUNDS)
#define isDisputed false
#elif defined(COUNT_ALL_LOWER_BOUNDS)
#define isDisputed (statement != NO_CAUSE)
#elif defined(COUNT_UNNAMED_END)
#define isDisputed (statement > memberStep || (statement == RETRY && isRetryUnnamed))
#elif defined(MATCH_CANCELLED_START)
#define isDisputed (statement > memberStep && !isRetryUnnamed)
#elif defined(IGNORE_LATER_COMMITTEES)
#define isDisputed (statement > memberStep && !isPeerInLaterCommittee)
#else
#define isDisputed (statement > memberStep)
#endif

#define canSign (isRunning && !isWaiting && !isDisputed)
#ifdef USE_EARLIER_SIGNATURE
#define usesSignature (canSign || (isRunning && hasEarlierSignature))
#else
#define usesSignature canSign
#endif

#define checkProperty(name, condition) name = (condition); assert(name)

active proctype Member() {
  bool endIsRespected = true, cancellationMovesEnd = true;
  if :: isRetryUnnamed = true :: skip fi;
  if :: isPeerInLaterCommittee = true :: skip fi;
  do
  :: atomic {
       if
       :: memberStep < RETRY_CANCELLED -> memberStep++
       :: peerStep < RETRY_CANCELLED -> peerStep++; isInTransit = true
       :: canSign -> hasEarlierSignature = true
       :: isInTransit || isWaiting -> statement = getCause(peerStep); isInTransit = false; isWaiting = false
       :: isRunning = false; isInTransit = false; statement = NO_CAUSE /* restart, pause or isolation */
       fi;
       if
       :: getCause(memberStep) != NO_CAUSE -> isRunning = false; isWaiting = false; statement = NO_CAUSE
       :: else -> isWaiting = isWaiting || !isRunning; isRunning = true
       fi;
       checkProperty(endIsRespected, peerStep != RETRY || memberStep > RETRY || isInTransit || !usesSignature);
       checkProperty(cancellationMovesEnd, !isDisputed || memberStep <= statement)
     }
  od
}
