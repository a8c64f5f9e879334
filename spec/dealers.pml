/*
 * Which values get a prevote quorum in the first stage with "dealers": "threshold". Five members rank by their
 * weights 2, 2, 1, 1 and 1, so W = 7, f = 2, t = 3 and q = 5. agreement.pml shows that the decision is unique, so this
 * model has no views or locks. Each dealer has one dealing.
 *
 * A set of members is a bit mask, with the highest rank in bit 0. Any members of weight up to f are malicious, and
 * prevote everything. At its first prevote each honest member holds any dealings of weight t or more. Its own value is
 * the highest-ranked of those that reach t. Then every value is proposed.
 *
 * Properties of each value with a prevote quorum:
 *  - hasHonestDealer (secrecy): an honest member is among its dealers.
 *  - dealingIsIncluded (G6): it has each dealing above its lowest rank that the own values of honest weight f+1 have.
 *  - proposerAddsNoBurn (G12): it has no more dealings than the own value of some honest member.
 * proposalIsAccepted (G3): all honest members accept the value of a proposer that holds their values, and anything else.
 * enoughMembersDeal (G3): the honest candidates, which substitute for missing dealers, weigh at least t.
 */

#define MEMBER_COUNT 5
#define SET_COUNT 32
#define FAULT_LIMIT 2
#define QUORUM 5
#define THRESHOLD 3

byte malicious;
byte ownValues[MEMBER_COUNT];
byte member, held;
hidden byte value, voter, dealer, voters, holders, longestCount, allOwn, proposal;
hidden byte hasHonestDealer, dealingIsIncluded, proposerAddsNoBurn, proposalIsAccepted, enoughMembersDeal;

#define contains(set, index) (((set) >> (index)) & 1)
#define countMembers(set) (contains(set, 0) + contains(set, 1) + contains(set, 2) + contains(set, 3) + contains(set, 4))
#define getWeight(set) (countMembers(set) + contains(set, 0) + contains(set, 1))
#define selectAbove(set, index) ((set) & ((1 << (index)) - 1))
#define getLowest(set) (((set) >= 2) + ((set) >= 4) + ((set) >= 8) + ((set) >= 16))
#define isNeeded(set, index, weight) (getWeight(selectAbove(set, index)) < (weight))
#define selectFirst(set, weight) ((set) & (1 | isNeeded(set, 1, weight) << 1 | isNeeded(set, 2, weight) << 2 | \
  isNeeded(set, 3, weight) << 3 | isNeeded(set, 4, weight) << 4))

#if defined(WEIGHT_ONE_LOWER)
#define isValid(set) (getWeight(set) >= THRESHOLD - 1 && isNeeded(set, getLowest(set), THRESHOLD))
#elif defined(ACCEPT_SURPLUS_DEALERS)
#define isValid(set) (getWeight(set) >= THRESHOLD)
#else
#define isValid(set) (getWeight(set) >= THRESHOLD && isNeeded(set, getLowest(set), THRESHOLD))
#endif

#if defined(NO_OBJECTION)
#define getRequired(holder, set) 0
#elif defined(REQUIRE_LOWER_RANKS)
#define getRequired(holder, set) ownValues[holder]
#else
#define getRequired(holder, set) selectAbove(ownValues[holder], getLowest(set))
#endif
#define isAcceptable(holder, set) (isValid(set) && (getRequired(holder, set) & ~(set)) == 0)

#ifdef ASK_ONE_FEWER
#define ASKED_WEIGHT (THRESHOLD + FAULT_LIMIT - 1)
#else
#define ASKED_WEIGHT (THRESHOLD + FAULT_LIMIT)
#endif

inline checkDecidableValue() {
  hasHonestDealer = (value & ~malicious) != 0;
  assert(hasHonestDealer);
  proposerAddsNoBurn = countMembers(value) <= longestCount;
  assert(proposerAddsNoBurn);
  for (dealer : 0 .. MEMBER_COUNT - 1) {
    holders = 0;
    for (voter : 0 .. MEMBER_COUNT - 1) { holders = holders | contains(ownValues[voter], dealer) << voter };
    dealingIsIncluded = getWeight(holders) <= FAULT_LIMIT || dealer > getLowest(value) || contains(value, dealer);
    assert(dealingIsIncluded)
  }
}

inline checkProperties() {
  allOwn = 0;
  longestCount = 0;
  for (voter : 0 .. MEMBER_COUNT - 1) {
    allOwn = allOwn | ownValues[voter];
    longestCount = (countMembers(ownValues[voter]) > longestCount -> countMembers(ownValues[voter]) : longestCount)
  };
  for (value : 0 .. SET_COUNT - 1) {
    voters = malicious;
    proposal = selectFirst(allOwn | value, THRESHOLD);
    for (voter : 0 .. MEMBER_COUNT - 1) {
      voters = voters | isAcceptable(voter, value) << voter;
      proposalIsAccepted = isAcceptable(voter, proposal);
      assert(proposalIsAccepted)
    };
    if
    :: getWeight(voters) >= QUORUM -> checkDecidableValue()
    :: else
    fi
  }
}

active proctype Committee() {
  atomic {
    select (malicious : 0 .. SET_COUNT - 1);
    getWeight(malicious) <= FAULT_LIMIT;
    proposal = selectFirst(SET_COUNT - 1, ASKED_WEIGHT) & ~malicious;
    enoughMembersDeal = getWeight(proposal) >= THRESHOLD;
    assert(enoughMembersDeal)
  };
  for (member : 0 .. MEMBER_COUNT - 1) {
    atomic {
      select (held : 0 .. SET_COUNT - 1);
      getWeight(held) >= THRESHOLD;
      ownValues[member] = (contains(malicious, member) -> 0 : selectFirst(held, THRESHOLD));
      held = 0
    }
  };
  skip;
  d_step { skip; checkProperties(); skip }
}
