/*
 * View synchronizer of internal/protocol/agreement for n = 4, f = 1, q = 3.
 *
 * A member keeps the highest view that each member requested. Its view is the q-th highest request. It requests
 * a later view on a timeout or a suspected proposer, and joins the (f+1)-th highest request, unless it is in view 0
 * and has not timed out. The malicious member sends any request to any subset.
 * A restart loses the requests of other members, which are delivered again.
 *
 * Properties: requestIsJustified (the malicious member alone cannot advance a view), and viewsAreEqual (after
 * honest requests are delivered, and view 0 has timed out everywhere, all honest members are in one view once
 * they have joined). The model has no time, so it covers any delay before a member joins.
 */

#define HONEST_COUNT 3
#define MEMBER_COUNT 4
#define MALICIOUS 3
#define MAX_VIEW 2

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
#define countRequests(holder, view) \
  ((getRequest(holder, 0) >= view) + (getRequest(holder, 1) >= view) + \
   (getRequest(holder, 2) >= view) + (getRequest(holder, 3) >= view))
#define getHighest(holder, count) ((countRequests(holder, 1) >= count) + (countRequests(holder, 2) >= count))
#define getView(holder) getHighest(holder, ENTER_COUNT)
#define getPeer(holder, offset) ((holder + offset) % HONEST_COUNT)
#define hasLeftViewZero(holder) (getRequest(holder, holder) > 0 || getView(holder) > 0)
#define mustJoin(holder) (hasLeftViewZero(holder) && getHighest(holder, JOIN_COUNT) > getRequest(holder, holder))
#define isMissing(holder, author) (getRequest(holder, author) < getRequest(author, author))
#define isIdle(holder) \
  (hasLeftViewZero(holder) && !mustJoin(holder) && \
   !isMissing(holder, getPeer(holder, 1)) && !isMissing(holder, getPeer(holder, 2)))

inline requestOnTimeout(view) {
  view > getRequest(_pid, _pid);
  getRequest(_pid, _pid) = view;
  highestTimeoutRequest = (view > highestTimeoutRequest -> view : highestTimeoutRequest)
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
  :: d_step { getRequest(_pid, MALICIOUS) < MAX_VIEW; getRequest(_pid, MALICIOUS)++ }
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
  bool viewsAreEqual = true;
  do
  :: d_step {
       isIdle(0) && isIdle(1) && isIdle(2);
       viewsAreEqual = getView(0) == getView(1) && getView(1) == getView(2);
       assert(viewsAreEqual)
     }
  od
}
