/*
 * One member's verdict on the deadline before a confirmation, for n = 7, f = 2.
 *
 * Member 0 decides. The last f members claim any time, and one honest clock, which may be its own, is wrong. The readings
 * arrive in any order, directly or through a relay. Member 1 is connected, so its reading is known from the start. The wait
 * for relayed readings ends only after those of all honest members have arrived.
 *
 * Properties: confirmationIsTimely (no confirmation after the true deadline), and falseClocksStopNobody (before the deadline,
 * the member may confirm when the wait has ended).
 */

#define MEMBER_COUNT 7
#define FAULT_LIMIT 2
#define HONEST_MEMBERS 31

bool isDeadlinePassed, hasWaited;
byte wrongMember, known, timelyCount, lateCount;
bool confirmationIsTimely = true, falseClocksStopNobody = true;

#if defined(CONFIRM_ON_MEDIAN)
#define hasEnoughClocks true
#elif defined(TIMELY_COUNT_ONE_LOWER)
#define hasEnoughClocks (lateCount == 0 || timelyCount > FAULT_LIMIT || hasWaited)
#else
#define hasEnoughClocks (lateCount == 0 || timelyCount > FAULT_LIMIT + 1 || hasWaited)
#endif
#define mayConfirm (lateCount <= timelyCount && hasEnoughClocks)

#ifdef NO_RELAYED_READINGS
#define haveReadingsArrived true
#else
#define haveReadingsArrived ((known & HONEST_MEMBERS) == HONEST_MEMBERS)
#endif

inline readClock(member) {
  if
  :: known & (1 << member)
  :: else ->
     known = known | (1 << member);
     if
     :: member >= MEMBER_COUNT - FAULT_LIMIT || isDeadlinePassed != (member == wrongMember) -> lateCount++
     :: member >= MEMBER_COUNT - FAULT_LIMIT || isDeadlinePassed == (member == wrongMember) -> timelyCount++
     fi
  fi
}

init {
  byte next;
  if
  :: skip
  :: isDeadlinePassed = true
  fi;
  /* A member that knows no right clock cannot tell, so member 1 has the right time. */
  if
  :: wrongMember = 0
  :: wrongMember = 2
  :: wrongMember = MEMBER_COUNT
  fi;
  readClock(0);
  readClock(1);
  do
  :: atomic { select(next : 2 .. 6); readClock(next) }
  :: d_step { haveReadingsArrived; hasWaited = true }
  :: d_step {
       confirmationIsTimely = !isDeadlinePassed || !mayConfirm;
       assert(confirmationIsTimely)
     }
  :: d_step {
       falseClocksStopNobody = isDeadlinePassed || !hasWaited || mayConfirm;
       assert(falseClocksStopNobody)
     }
  od
}
