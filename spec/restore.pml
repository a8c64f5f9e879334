/*
 * The confirmation of a member whose data directory has obtained the voting right from another, for n = 7, f = 2.
 *
 * The earlier holder may have aborted if the right moved after the deadline. Member 0 decides, and its own clock may be wrong.
 * The last f members claim any time. The readings arrive in any order, and any may be missing, except that of member 1.
 *
 * Properties: signaturesAreConsistent (G4, G5: no confirmation if the right moved after the deadline), and
 * timelyHolderConfirms (otherwise the member may confirm if no clock is wrong, or once it knows those of all honest members).
 */

#define MEMBER_COUNT 7
#define FAULT_LIMIT 2
#define HONEST_PEERS 30

bool isRightLate, isLateOnOwnClock;
/* The counts are those of the other members' clocks that date the right before and after the deadline. */
byte known, timelyCount, lateCount;
bool signaturesAreConsistent = true, timelyHolderConfirms = true;

#define isUndisputed (lateCount == 0 && !isLateOnOwnClock)
#define hasEnoughSupport (timelyCount > FAULT_LIMIT && timelyCount > lateCount)

#if defined(CONFIRM_ON_HALF_OF_CLOCKS)
#define mayConfirm (lateCount + isLateOnOwnClock <= timelyCount + 1 - isLateOnOwnClock)
#elif defined(CONFIRM_ON_F_CLOCKS)
#define mayConfirm (isUndisputed || (timelyCount >= FAULT_LIMIT && timelyCount > lateCount))
#elif defined(REQUIRE_OWN_CLOCK)
#define mayConfirm (isUndisputed || (hasEnoughSupport && !isLateOnOwnClock))
#else
#define mayConfirm (isUndisputed || hasEnoughSupport)
#endif

inline readClock(member) {
  if
  :: known & (1 << member)
  :: else ->
     known = known | (1 << member);
     if
     :: member >= MEMBER_COUNT - FAULT_LIMIT || isRightLate -> lateCount++
     :: member >= MEMBER_COUNT - FAULT_LIMIT || !isRightLate -> timelyCount++
     fi
  fi
}

init {
  byte next;
  select(next : 0 .. 3);
  isRightLate = next & 1;
  isLateOnOwnClock = next >> 1;
  readClock(1);
  do
  :: atomic { select(next : 2 .. 6); readClock(next) }
  :: d_step {
       signaturesAreConsistent = !isRightLate || !mayConfirm;
       assert(signaturesAreConsistent)
     }
#ifndef CONFIRM_ON_HALF_OF_CLOCKS
  :: d_step {
       timelyHolderConfirms = isRightLate || mayConfirm || (!isUndisputed && (known & HONEST_PEERS) != HONEST_PEERS);
       assert(timelyHolderConfirms)
     }
#endif
  od
}
