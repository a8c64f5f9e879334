/*
 * The abort rule of internal/protocol/ceremony for n = 4, f = 1, q = 3.
 *
 * outcome.pml lets a member abort at any time after its own deadline. This model adds what restricts that: the median
 * clock, and the syncs after the deadline.
 *
 * The malicious member is a double signer. Everybody holds its confirmation and its abort, so two honest confirmations
 * complete a success certificate, and one honest abort completes a failure certificate. Its clock is always past the
 * deadline, and it answers every sync with nothing.
 *
 * Member 0 may have a clock that steps ahead and back, and may be cut off or paused across the deadline. Its operator
 * may also have failed over to a spare, which confirms in its name once member 0 has released the voting right;
 * failover.pml models that right. REACH_ONLY_MALICIOUS shows the limit: after the deadline a member syncs with f members
 * that hide the confirmations, and reaches nobody else.
 *
 * Properties: abortIsTimely, successIsUndisputed (G4), failoverLeavesNoEvidence (G5).
 */

#define HONEST_COUNT 3
#define MALICIOUS 3
#define bit(member) (1 << (member))

bool isDeadlinePassed, isClockAhead, isIsolated, hasSpare, hasReleased;
/* Bitmaps of the honest members whose confirmation each member holds. */
byte held[HONEST_COUNT];
byte heldAtDeadline[HONEST_COUNT];

#define isCertificate(set) (((set) & 1) + (((set) >> 1) & 1) + (((set) >> 2) & 1) >= 2)
#define isReachable(member) ((member) != 0 || !isIsolated)
#define areConnected(a, b) ((a) != (b) && isReachable(a) && isReachable(b))
#define isOwnClockPast (isDeadlinePassed || (_pid == 0 && isClockAhead))

/* With all four clocks the lower median needs three that are past; an isolated member has only its own. */
#ifdef ABORT_ON_OWN_CLOCK
#define isMedianPast true
#else
#define isMedianPast (!isReachable(_pid) || 1 + (isDeadlinePassed || isClockAhead) + 2 * isDeadlinePassed >= 3)
#endif

#ifdef ABORT_WITHOUT_PEERS
#define hasEnoughPeers true
#else
#define hasEnoughPeers (synced != 0)
#endif

#define isPending(member) (areConnected(_pid, member) && (synced & bit(member)) == 0)
#ifdef ABORT_AFTER_F_SYNCS
#define hasPendingPeer false
#else
#define hasPendingPeer (isPending(0) || isPending(1) || isPending(2))
#endif

#ifdef COUNT_EARLIER_SYNCS
#define isSyncCounted true
#else
#define isSyncCounted (isOwnClockPast && isMedianPast)
#endif

#ifdef REACH_ONLY_MALICIOUS
#define isDeceived false
#else
#define isDeceived (!isReachable(_pid) && synced != 0)
#endif

#ifdef SPARE_WITHOUT_RIGHT
#define maySpareConfirm hasSpare
#else
#define maySpareConfirm hasReleased
#endif

#define reachesHolder(member) (isReachable(member) && isCertificate(heldAtDeadline[member]))

inline syncWith(member) {
  d_step {
    areConnected(_pid, member);
    held[_pid] = held[_pid] | (member == MALICIOUS -> 0 : held[member % HONEST_COUNT]);
    synced = synced | (isSyncCounted -> bit(member) : 0)
  }
}

active [HONEST_COUNT] proctype Member() {
  byte synced;
  bool abortIsTimely, successIsUndisputed, failoverLeavesNoEvidence;
  do
  :: d_step { !isOwnClockPast && !(_pid == 0 && hasSpare); held[_pid] = held[_pid] | bit(_pid) }
  :: syncWith(0)
  :: syncWith(1)
  :: syncWith(2)
  :: syncWith(MALICIOUS)
  :: d_step { /* Abort. */
       isOwnClockPast && isMedianPast && hasEnoughPeers && !hasPendingPeer && !(_pid == 0 && hasReleased) &&
         (held[_pid] & bit(_pid)) == 0 && !isCertificate(held[_pid]);
       abortIsTimely = isDeadlinePassed;
       failoverLeavesNoEvidence = ((heldAtDeadline[1] | heldAtDeadline[2]) & bit(_pid)) == 0;
       successIsUndisputed = isDeceived || (!reachesHolder(0) && !reachesHolder(1) && !reachesHolder(2));
       /* A mutation that violates several properties is checked against one of them. */
#if defined(ABORT_ON_OWN_CLOCK)
       assert(abortIsTimely)
#elif defined(ABORT_AFTER_F_SYNCS) || defined(COUNT_EARLIER_SYNCS) || defined(ABORT_WITHOUT_PEERS) || defined(REACH_ONLY_MALICIOUS)
       assert(successIsUndisputed)
#elif defined(SPARE_WITHOUT_RIGHT)
       assert(failoverLeavesNoEvidence)
#else
       assert(abortIsTimely && successIsUndisputed && failoverLeavesNoEvidence)
#endif
     }
     break
  od
}

active proctype Environment() {
  if
  :: hasSpare = true
  :: skip
  fi;
  do
  :: isClockAhead = !isClockAhead
  :: isIsolated = false
  :: isIsolated = true
  :: d_step { hasSpare && !isIsolated; hasReleased = true }
  :: d_step { maySpareConfirm && !isDeadlinePassed; held[1] = held[1] | bit(0) }
  :: d_step {
       !isDeadlinePassed;
       isDeadlinePassed = true;
       heldAtDeadline[0] = held[0];
       heldAtDeadline[1] = held[1];
       heldAtDeadline[2] = held[2]
     }
  od
}
