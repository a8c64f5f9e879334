/*
 * One member's verdict on the deadline, in internal/protocol/ceremony, for n = 7.
 *
 * The member is connected to any number of others. Each clock, also its own, is right, ahead or behind.
 *
 * Properties: deadlineIsNotEarly (G3: it has not passed early unless the own clock is wrong, and most clocks with it),
 * and deadlineIsNotLate (G4: it passes on time if the own clock is right, and most clocks with it).
 *
 * With weights, a peer stands for as many clocks as it has weight. The own clock stays one.
 */

#define MEMBER_COUNT 7

bool isDeadlinePassed, isOwnClockPast;
/* The counts include the own clock. */
byte clockCount = 1, pastCount;

#define wrongCount (isDeadlinePassed -> clockCount - pastCount : pastCount)
#define isOwnClockRight (isOwnClockPast == isDeadlinePassed)
#define isMedianPast (2 * pastCount > clockCount)

#if defined(OWN_CLOCK_ONLY)
#define verdict isOwnClockPast
#elif defined(MEDIAN_ONLY)
#define verdict isMedianPast
#elif defined(UPPER_MEDIAN)
#define verdict (isOwnClockPast && 2 * pastCount >= clockCount)
#elif defined(ALL_CLOCKS)
#define verdict (pastCount == clockCount)
#else
#define verdict (isOwnClockPast && isMedianPast)
#endif

init {
  bool deadlineIsNotEarly, deadlineIsNotLate;
  select(pastCount : 0 .. 1);
  isOwnClockPast = pastCount;
  if
  :: skip
  :: isDeadlinePassed = true
  fi;
  do
  :: d_step { clockCount < MEMBER_COUNT; clockCount++ }
  :: d_step { clockCount < MEMBER_COUNT; clockCount++; pastCount++ }
  :: d_step {
       deadlineIsNotEarly = isDeadlinePassed || !verdict || (!isOwnClockRight && 2 * wrongCount > clockCount);
       assert(deadlineIsNotEarly);
       deadlineIsNotLate = !isDeadlinePassed || verdict || !isOwnClockRight || 2 * wrongCount >= clockCount;
       assert(deadlineIsNotLate)
     }
  od
}
