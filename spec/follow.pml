/*
 * Prevotes for dealings that the voter does not hold whole, in the first stage of protocol version 3, for n = 4, f = 1,
 * q = 3. agreement.pml shows that the decision is unique, so this model has one round, and no locks or precommits.
 *
 * A value is a set of two dealers, as a bit mask. The first dealer is running, so a member awaits its dealing. The second
 * may have stopped. A member needs no part of either to vote, and may obtain the whole at any time. A dealing is available to a
 * member if it holds the whole, or if f+1 members have prevoted a value that has it. A member prevotes its available dealings.
 *
 * One member is faulty. Either it is malicious and prevotes everything, or it follows the protocol and later loses its disk.
 *
 * Properties of each value with a prevote quorum:
 *  - dealingIsRetrievable (G3, G6): a member that is not faulty holds the whole of each of its dealings.
 *  - dealingIsIncluded (G6): it has each dealing that f+1 honest members held whole at their prevote.
 *  - runningDealerIsIncluded: it has the first dealing.
 * followerNeedsNoBody: a member without a whole dealing can prevote a value that has the first one and f+1 prevotes.
 */

#define MEMBER_COUNT 4
#define FAULTY_MEMBER 3
#define VALUE_COUNT 4
#define RUNNING_DEALER 1

#ifdef FOLLOW_F_PREVOTES
#define SUPPORT 1
#else
#define SUPPORT 2
#endif

bit isMalicious;
/* Sets of dealers, by member. */
byte whole[MEMBER_COUNT], vouched[MEMBER_COUNT], heldAtPrevote[MEMBER_COUNT];
bit hasPrevoted[MEMBER_COUNT];
byte prevoteCounts[VALUE_COUNT];

/* Each transition sets these before it reads them, and resets those that are part of the state. */
byte member, value;
hidden byte dealingIsRetrievable, dealingIsIncluded, runningDealerIsIncluded, followerNeedsNoBody;

#define isSubset(part, all) (((part) & ~(all)) == 0)
#define getMajority(a, b, c) ((a) & (b) | (a) & (c) | (b) & (c))
#define countPrevotes(value) (isMalicious + prevoteCounts[value])

#ifdef NEVER_FOLLOW
#define getAvailable(held, supported) (held)
#else
#define getAvailable(held, supported) ((held) | (supported))
#endif

#ifdef FOLLOW_DESPITE_HELD_DEALING
#define selectValue(held, supported) ((supported) != 0 -> (supported) : (held))
#else
#define selectValue(held, supported) getAvailable(held, supported)
#endif

#ifdef FOLLOW_DESPITE_AWAITED_DEALER
#define isReady(held, supported) ((held) & RUNNING_DEALER || (supported) != 0)
#else
#define isReady(held, supported) (getAvailable(held, supported) & RUNNING_DEALER)
#endif

/* Some member may wrongly suspect the running dealer, and is then ready without its dealing. */
#define SUSPECTING_MEMBER 0

inline checkProperties() {
  for (value : 0 .. VALUE_COUNT - 1) {
    if
    :: countPrevotes(value) >= 3 ->
       dealingIsRetrievable = isSubset(value, whole[0] | whole[1] | whole[2]);
       assert(dealingIsRetrievable);
       dealingIsIncluded = isSubset(getMajority(heldAtPrevote[0], heldAtPrevote[1], heldAtPrevote[2]), value);
       assert(dealingIsIncluded);
       runningDealerIsIncluded = value & RUNNING_DEALER;
       assert(runningDealerIsIncluded)
    :: else
    fi;
    followerNeedsNoBody = !(value & RUNNING_DEALER) || isReady(0, value) && selectValue(0, value) == value;
    assert(followerNeedsNoBody)
  }
}

active proctype Committee() {
  if
  :: isMalicious = 1
  :: isMalicious = 0
  fi;
  do
  :: atomic {
       select (member : 0 .. MEMBER_COUNT - 1);
       select (value : 0 .. VALUE_COUNT - 1);
       if
       :: whole[member] = whole[member] | value
       :: d_step { !hasPrevoted[member] && countPrevotes(value) >= SUPPORT; vouched[member] = vouched[member] | value }
       :: d_step {
            !hasPrevoted[member] && !(isMalicious && member == FAULTY_MEMBER) && value == selectValue(whole[member], vouched[member]) &&
              (member == SUSPECTING_MEMBER || isReady(whole[member], vouched[member]));
            hasPrevoted[member] = 1;
            heldAtPrevote[member] = whole[member];
            vouched[member] = 0;
            prevoteCounts[value]++
          }
       fi;
       d_step { skip; checkProperties(); skip };
       member = 0;
       value = 0
     }
  od
}
