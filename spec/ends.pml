/*
 * The end of a superseded clock-paced epoch in internal/protocol/beacon/ends.go, for a committee of four, of which two
 * sign a round.
 *
 * The epoch truly ends with round TRUE_END. Each honest member has stored the true successor on time, has stored it late,
 * or has skipped it and stored a later one late, which gives it the end SKIPPED_END, or knows no successor.
 * The fourth member is malicious: it
 * signs every round, and states any end to each member. A member may restart, or lose its disk, at any time.
 *
 *   endIsRespected        no honest member signs a round after TRUE_END, unless it knows no successor and has heard fewer
 *                         than two honest members that do
 *   missedRoundIsSigned   a member signs up to TRUE_END once it has heard two honest members that know the end
 */

#define HONEST_COUNT 3
#define MALICIOUS 3
#define EARLY_END 1
#define TRUE_END 2
#define SKIPPED_END 3
#define NO_END 4

#ifdef CONFIRM_BY_F_MEMBERS
#define REQUIRED_COUNT 1
#else
#define REQUIRED_COUNT 2
#endif
#ifdef STOP_BY_F_MEMBERS
#define STOPPING_COUNT 1
#else
#define STOPPING_COUNT 2
#endif

byte ownEnd[HONEST_COUNT] = TRUE_END, confirmedEnd[HONEST_COUNT];
bool isLate[HONEST_COUNT];
/* statements[4 * member + sender] is the end that sender has stated to member, or 0. */
byte statements[4 * HONEST_COUNT];

#ifdef TRUST_OWN_END
#define isCertain(member) true
#else
#define isCertain(member) (!isLate[member] || confirmedEnd[member] != 0)
#endif
#ifdef STATE_UNCONFIRMED_END
#define mayState(member) true
#else
#define mayState(member) isCertain(member)
#endif
#define getEnd(member) (confirmedEnd[member] != 0 && confirmedEnd[member] < ownEnd[member] -> confirmedEnd[member] : ownEnd[member])
#define isAtMost(index, end) (statements[index] != 0 && statements[index] <= end)
#define hasLimit(member, end) (isAtMost(4 * member, end) + isAtMost(4 * member + 1, end) + isAtMost(4 * member + 2, end) + isAtMost(4 * member + 3, end) >= STOPPING_COUNT)
#define getLimit(member) (hasLimit(member, EARLY_END) -> EARLY_END : (hasLimit(member, TRUE_END) -> TRUE_END : NO_END))
#define getSignedEnd(member) (ownEnd[member] == NO_END -> getLimit(member) : (isCertain(member) -> getEnd(member) : 0))
#define countHonest(member, end) ((statements[4 * member] == end) + (statements[4 * member + 1] == end) + (statements[4 * member + 2] == end))
#define respectsEnd(member) (getSignedEnd(member) <= TRUE_END || (ownEnd[member] == NO_END && countHonest(member, TRUE_END) < 2))
#define signsMissedRounds(member) ((ownEnd[member] != NO_END && countHonest(member, TRUE_END) < 2) || getSignedEnd(member) >= TRUE_END)

#define receiveStatement(member, sender, condition, end) \
  :: d_step { \
       !isCertain(member) && member != sender && condition -> \
       statements[4 * member + sender] = end; \
       confirmedEnd[member] = (ownEnd[member] != NO_END && countHonest(member, end) + (statements[4 * member + MALICIOUS] == end) >= REQUIRED_COUNT -> end : 0) \
     }

#define restartMember(member, late, end) \
  :: d_step { \
       isLate[member] = late; ownEnd[member] = end; confirmedEnd[member] = 0; \
       statements[4 * member] = 0; statements[4 * member + 1] = 0; statements[4 * member + 2] = 0; statements[4 * member + 3] = 0 \
     }

#define changeMember(member) \
  restartMember(member, true, SKIPPED_END) \
  restartMember(member, true, TRUE_END) \
  restartMember(member, true, NO_END) \
  restartMember(member, isLate[member], ownEnd[member]) \
  receiveStatement(member, MALICIOUS, true, SKIPPED_END) \
  receiveStatement(member, MALICIOUS, true, TRUE_END) \
  receiveStatement(member, MALICIOUS, true, EARLY_END) \
  receiveStatement(member, 0, mayState(0), getEnd(0)) \
  receiveStatement(member, 1, mayState(1), getEnd(1)) \
  receiveStatement(member, 2, mayState(2), getEnd(2))

#define checkProperty(name, condition) name = (condition); assert(name)

active proctype Committee() {
  bool endIsRespected = true, missedRoundIsSigned = true;
  do
  :: atomic {
       if
       changeMember(0)
       changeMember(1)
       changeMember(2)
       fi;
       skip;
       d_step {
         checkProperty(endIsRespected, respectsEnd(0) && respectsEnd(1) && respectsEnd(2));
         checkProperty(missedRoundIsSigned, signsMissedRounds(0) && signsMissedRounds(1) && signsMissedRounds(2))
       }
     }
  od
}
