/*
 * Round synchronizer of internal/protocol/agreement for n = 4, f = 1, q = 3.
 *
 * A member keeps the highest round that each member requested. Its round is the q-th highest request. It requests
 * a later round on a timeout or a suspected proposer, and joins the (f+1)-th highest request, unless it is in round 0
 * and has not timed out. The malicious member sends any request to any subset.
 * A restart loses the requests of other members, which are delivered again.
 *
 * Properties: requestIsJustified (the malicious member alone cannot advance a round), and roundsAreEqual (after
 * honest requests are delivered, and round 0 has timed out everywhere, all honest members are in one round once
 * they have joined). The model has no time, so it covers any delay before a member joins.
 */

#define HONEST_COUNT 3
#define MEMBER_COUNT 4
#define MALICIOUS 3
#define MAX_ROUND 2

#ifdef ENTER_ON_FEWER_REQUESTS
#define ENTER_COUNT 2
#else
#define ENTER_COUNT 3
#endif

#if defined(JOIN_ONE_REQUEST)
#define JOIN_COUNT 1
#elif defined(NEVER_JOIN)
#define JOIN_COUNT 5
#else
#define JOIN_COUNT 2
#endif

byte requests[HONEST_COUNT * MEMBER_COUNT];
byte highestTimeoutRequest;

#define getRequest(holder, author) requests[(holder) * MEMBER_COUNT + (author)]
#define countRequests(holder, round) \
  ((getRequest(holder, 0) >= round) + (getRequest(holder, 1) >= round) + \
   (getRequest(holder, 2) >= round) + (getRequest(holder, 3) >= round))
#define getHighest(holder, count) ((countRequests(holder, 1) >= count) + (countRequests(holder, 2) >= count))
#define getRound(holder) getHighest(holder, ENTER_COUNT)
#define getPeer(holder, offset) ((holder + offset) % HONEST_COUNT)
#define hasLeftRoundZero(holder) (getRequest(holder, holder) > 0 || getRound(holder) > 0)
#define mustJoin(holder) (hasLeftRoundZero(holder) && getHighest(holder, JOIN_COUNT) > getRequest(holder, holder))
#define isMissing(holder, author) (getRequest(holder, author) < getRequest(author, author))
#define isIdle(holder) \
  (hasLeftRoundZero(holder) && !mustJoin(holder) && \
   !isMissing(holder, getPeer(holder, 1)) && !isMissing(holder, getPeer(holder, 2)))

inline requestOnTimeout(round) {
  round > getRequest(_pid, _pid);
  getRequest(_pid, _pid) = round;
  highestTimeoutRequest = (round > highestTimeoutRequest -> round : highestTimeoutRequest)
}

inline receiveRequest(author) {
  isMissing(_pid, author);
  getRequest(_pid, author) = getRequest(author, author)
}

active [HONEST_COUNT] proctype Member() {
  bool requestIsJustified = true;
  do
  :: d_step { requestOnTimeout(1) }
  :: d_step { requestOnTimeout(2) }
  :: d_step { receiveRequest(getPeer(_pid, 1)) }
  :: d_step { receiveRequest(getPeer(_pid, 2)) }
  :: d_step { getRequest(_pid, MALICIOUS) < MAX_ROUND; getRequest(_pid, MALICIOUS)++ }
  :: d_step {
       mustJoin(_pid);
       getRequest(_pid, _pid) = getHighest(_pid, JOIN_COUNT);
       requestIsJustified = getRequest(_pid, _pid) <= highestTimeoutRequest;
       assert(requestIsJustified)
     }
  :: d_step { /* Restart. */
       getRequest(_pid, getPeer(_pid, 1)) = 0;
       getRequest(_pid, getPeer(_pid, 2)) = 0;
       getRequest(_pid, MALICIOUS) = 0
     }
  od
}

active proctype Monitor() {
  bool roundsAreEqual = true;
  do
  :: d_step {
       isIdle(0) && isIdle(1) && isIdle(2);
       roundsAreEqual = getRound(0) == getRound(1) && getRound(1) == getRound(2);
       assert(roundsAreEqual)
     }
  od
}
