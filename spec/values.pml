/*
 * Which values get a prevote quorum in the second stage of protocol version 2, for n = 4, f = 1, q = 3. A decision needs
 * such a quorum, and agreement.pml shows that it is unique, so this model has no locks or precommits.
 *
 * A value is a set of two dealers, as a bit mask. A complaint reaches each member at any time or never. View 0 is
 * leaderless. In view 1 a member may prevote any value that it accepts, which covers all proposals and version 3's second
 * leaderless view. The malicious member has signed every report and prevote.
 *
 * Properties of each value with a prevote quorum:
 *  - onlyProofDisqualifies (G6): an honest member holds a complaint against each of its dealers.
 *  - complaintIsIncluded: it has each dealer against which f+1 honest members held one at their first prevote.
 *  - sharesAreRecoverable (G3): each other dealer gave t = 2 honest members a valid share.
 *  - valueIsAvailable (G3, G6): an honest member has it on disk.
 * proposalIsAccepted (G3): no honest member objects to such a value, or to the union of what they require.
 */

#define HONEST_COUNT 3
#define LAST_VIEW 1
#define VALUE_COUNT 4
#define NONE_YET 255

/* Sets of dealers, by member. */
byte cheaters[HONEST_COUNT], proven[HONEST_COUNT];
byte required[HONEST_COUNT] = NONE_YET;
byte nextView[HONEST_COUNT];
/* The honest prevotes by view and value, and a bit mask of the values on honest disks. */
byte prevoteCounts[(LAST_VIEW + 1) * VALUE_COUNT];
byte storedValues;

/* Each transition sets these before it reads them, and resets those that are part of the state. */
byte member, value;
hidden byte onlyProofDisqualifies, complaintIsIncluded, sharesAreRecoverable, valueIsAvailable, proposalIsAccepted;

#define isSubset(part, whole) (((part) & ~(whole)) == 0)
#define getMajority(a, b, c) ((a) & (b) | (a) & (c) | (b) & (c))
#define hasPrevotes(value, count) \
  (1 + prevoteCounts[value] >= count || 1 + prevoteCounts[VALUE_COUNT + (value)] >= count)
#define hasQuorum(value) hasPrevotes(value, 3)
#define getRequired(holder) (required[holder] == NONE_YET -> 0 : required[holder])
#define allRequired (getRequired(0) | getRequired(1) | getRequired(2))

/* A report is valid with a complaint against each dealer that it accuses. The malicious member's is the third.
   In view 0, a member's own report is enough too. No wait for further reports is modelled, so the properties need none. */
#define isValidReport(author) isSubset(cheaters[author], proven[member])
#ifdef PREVOTE_BEFORE_READY
#define isReady true
#else
#define isReady (isValidReport(0) + isValidReport(1) + isValidReport(2) >= 2 || nextView[member] == 0 && isValidReport(member))
#endif

#ifdef PREVOTE_WITHOUT_PROOF
#define isValid(value) true
#else
#define isValid(value) isSubset(value, proven[member])
#endif

#if defined(NO_OBJECTION)
#define isOverridden(value) true
#elif defined(OVERRIDE_BELOW_QUORUM)
#define isOverridden(value) hasPrevotes(value, 2)
#elif defined(NEVER_OVERRIDE)
#define isOverridden(value) false
#else
#define isOverridden(value) hasQuorum(value)
#endif

#ifdef REQUIRE_LATE_COMPLAINTS
#define requiredNow proven[member]
#else
#define requiredNow (required[member] == NONE_YET -> proven[member] : required[member])
#endif
#define isAcceptable(value) (isSubset(requiredNow, value) || isOverridden(value))

inline checkProperties() {
  for (value : 0 .. VALUE_COUNT - 1) {
    if
    :: hasQuorum(value) ->
       onlyProofDisqualifies = isSubset(value, proven[0] | proven[1] | proven[2]);
       assert(onlyProofDisqualifies);
       complaintIsIncluded = isSubset(getMajority(getRequired(0), getRequired(1), getRequired(2)), value);
       assert(complaintIsIncluded);
       sharesAreRecoverable = isSubset(getMajority(cheaters[0], cheaters[1], cheaters[2]), value);
       assert(sharesAreRecoverable);
       valueIsAvailable = (storedValues >> value) & 1;
       assert(valueIsAvailable)
    :: else
    fi;
    for (member : 0 .. HONEST_COUNT - 1) {
      proposalIsAccepted = required[member] == NONE_YET || !hasQuorum(value) && value != allRequired || isAcceptable(value);
      assert(proposalIsAccepted)
    }
  }
}

active proctype Committee() {
  /* The first dealer cheats any number of honest members. The second cheats only the malicious one. */
  atomic {
    select (value : 0 .. HONEST_COUNT);
    for (member : 0 .. HONEST_COUNT - 1) { cheaters[member] = member < value }
  };
  do
  :: atomic {
       select (member : 0 .. HONEST_COUNT - 1);
       select (value : 0 .. VALUE_COUNT - 1);
       if
       :: proven[member] = proven[member] | value
       :: d_step { nextView[member] < LAST_VIEW; nextView[member]++ }
       :: d_step {
            nextView[member] <= LAST_VIEW && isReady && isValid(value) && isAcceptable(value) &&
              (nextView[member] > 0 || value == proven[member] || hasQuorum(value));
            required[member] = (required[member] == NONE_YET -> proven[member] : required[member]);
#ifndef VALUE_NOT_STORED
            storedValues = storedValues | (1 << value);
#endif
            prevoteCounts[nextView[member] * VALUE_COUNT + value]++;
            nextView[member]++
          }
       fi;
       d_step { skip; checkProperties(); skip };
       member = 0;
       value = 0
     }
  od
}
