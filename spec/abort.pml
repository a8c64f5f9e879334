/*
 * The abort rule of internal/protocol/ceremony for n = 4, f = 1, q = 3.
 *
 * outcome.pml lets a member abort at any time after its own deadline. This model adds what restricts that: the median
 * clock, and the syncs after the deadline with members that form a majority with it.
 *
 * The malicious member is a double signer. Everybody holds its confirmation, so two honest confirmations complete a
 * success certificate. Its clock is always past the deadline, and it answers every sync with nothing, also that of a
 * member that is otherwise cut off. In protocol versions 1 and 2 it can make a valid failure certificate from one honest
 * abort, so each abort matters.
 *
 * Member 0 may have a clock that steps ahead and back, and may be cut off or paused across the deadline.
 *
 * Properties: abortIsTimely, and successIsUndisputed (G4: a member does not abort if the certificate was held at the
 * deadline by an honest member that it reaches, or by both other honest members).
 */

#define HONEST_COUNT 3
#define MALICIOUS 3
#define bit(member) (1 << (member))

bool isDeadlinePassed, isClockAhead, isIsolated;
/* Bitmaps of the honest members whose confirmation each member holds. */
byte held[HONEST_COUNT];
byte heldAtDeadline[HONEST_COUNT];

#define isCertificate(set) (((set) & 1) + (((set) >> 1) & 1) + (((set) >> 2) & 1) >= 2)
#define isReachable(member) ((member) != 0 || !isIsolated)
#define areConnected(a, b) ((a) != (b) && ((b) == MALICIOUS || (isReachable(a) && isReachable(b))))
#define isOwnClockPast (isDeadlinePassed || (_pid == 0 && isClockAhead))

/* With all four clocks the lower median needs three that are past; an isolated member has only its own and the malicious one. */
#ifdef ABORT_ON_OWN_CLOCK
#define isMedianPast true
#else
#define isMedianPast (!isReachable(_pid) || 1 + (isDeadlinePassed || isClockAhead) + 2 * isDeadlinePassed >= 3)
#endif

#ifdef ABORT_IN_MINORITY
#define hasMajority (synced != 0)
#else
#define hasMajority ((synced & (synced - 1)) != 0)
#endif

#define isPending(member) (areConnected(_pid, member) && (synced & bit(member)) == 0)
#ifdef IGNORE_PENDING_PEERS
#define hasPendingPeer false
#else
#define hasPendingPeer (isPending(0) || isPending(1) || isPending(2))
#endif

#ifdef COUNT_EARLIER_SYNCS
#define isSyncCounted true
#else
#define isSyncCounted (isOwnClockPast && isMedianPast)
#endif

#define isHolder(member) isCertificate(heldAtDeadline[member])
#define reachesHolder(member) (areConnected(_pid, member) && isHolder(member))

inline syncWith(member) {
  d_step {
    areConnected(_pid, member);
    held[_pid] = held[_pid] | (member == MALICIOUS -> 0 : held[member % HONEST_COUNT]);
    synced = synced | (isSyncCounted -> bit(member) : 0)
  }
}

active [HONEST_COUNT] proctype Member() {
  byte synced;
  bool abortIsTimely, successIsUndisputed;
  do
  :: d_step { !isOwnClockPast; held[_pid] = held[_pid] | bit(_pid) }
  :: syncWith(0)
  :: syncWith(1)
  :: syncWith(2)
  :: syncWith(MALICIOUS)
  :: d_step { /* Abort. */
       isOwnClockPast && isMedianPast && hasMajority && !hasPendingPeer &&
         (held[_pid] & bit(_pid)) == 0 && !isCertificate(held[_pid]);
       abortIsTimely = isDeadlinePassed;
       successIsUndisputed = !reachesHolder(0) && !reachesHolder(1) && !reachesHolder(2) && isHolder(0) + isHolder(1) + isHolder(2) < 2;
       /* A mutation that violates several properties is checked against one of them. */
#if defined(ABORT_ON_OWN_CLOCK)
       assert(abortIsTimely)
#elif defined(IGNORE_PENDING_PEERS) || defined(COUNT_EARLIER_SYNCS) || defined(ABORT_IN_MINORITY)
       assert(successIsUndisputed)
#else
       assert(abortIsTimely && successIsUndisputed)
#endif
     }
     break
  od
}

active proctype Environment() {
  do
  :: isClockAhead = !isClockAhead
  :: isIsolated = false
  :: isIsolated = true
  :: d_step {
       !isDeadlinePassed;
       isDeadlinePassed = true;
       heldAtDeadline[0] = held[0];
       heldAtDeadline[1] = held[1];
       heldAtDeadline[2] = held[2]
     }
  od
}
