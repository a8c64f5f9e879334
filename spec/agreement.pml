/*
 * Voting rules of internal/protocol/agreement for n = 4, f = 1, q = 3, with two values and restarts.
 *
 * The model allows a superset of the behaviours of the implementation:
 *  - The network is the set of votes sent. A member may act on any subset at any time, which covers delay,
 *    loss, duplication, reordering and partitions.
 *  - The malicious member has signed every possible vote, so it adds one to every count.
 *  - Both values are proposed in every view, as if every proposer equivocated. That covers all three kinds of view.
 *  - The view synchronizer (views.pml) may report any view at any time, also a lower one than before.
 *
 * Properties: decisionIsUnique (G1), votesAreConsistent (G5), proposalIsAccepted (G3).
 */

#ifndef VIEW_COUNT
#define VIEW_COUNT 3
#endif
#define HONEST_COUNT 3

#ifdef QUORUM_ONE_LOWER
#define QUORUM 2
#else
#define QUORUM 3
#endif

/* A vote is the number 2 * view + value. A set of votes is a bit mask. */
#define VOTE_COUNT (2 * VIEW_COUNT)
#define NO_VOTE 255
#define getView(vote) ((vote) / 2)
#define getValue(vote) ((vote) % 2)
#define hasVote(set, vote) (((set) >> (vote)) & 1)
#define hasQuorum(sets, vote) \
  (1 + hasVote(sets[0], vote) + hasVote(sets[1], vote) + hasVote(sets[2], vote) >= QUORUM)
#define hasQuorumSince(sets, view, value) \
  (view <= 0 && hasQuorum(sets, value) || view <= 1 && hasQuorum(sets, 2 + value) || \
   view <= 2 && hasQuorum(sets, 4 + value) || view <= 3 && hasQuorum(sets, 6 + value))
#if VIEW_COUNT > 4
#error "VIEW_COUNT must be at most 4: a set of votes is one byte"
#endif

byte sentPrevotes[HONEST_COUNT], sentPrecommits[HONEST_COUNT];

/*
 * The disk of each member: its lock, the highest view of its votes, and the steps that it took in that view.
 * A restart resets the memory to the disk, so the model needs no memory. A crash before the sync discards a vote,
 * which changes no state. A crash between sync and send is a sent vote that no member acts on.
 */
#define PREVOTE 1
#define PRECOMMIT 2
byte lock[HONEST_COUNT] = NO_VOTE;
byte voteView[HONEST_COUNT], steps[HONEST_COUNT];

/* Each transition sets these before it reads them, and resets those that are part of the state. */
byte member, vote;
hidden byte swapped, decisionIsUnique, votesAreConsistent, proposalIsAccepted;

#if defined(NO_LOCK)
#define canUnlock true
#elif defined(NEVER_UNLOCK)
#define canUnlock false
#elif defined(UNLOCK_ON_OLDER_QUORUM)
#define canUnlock hasQuorumSince(sentPrevotes, 0, getValue(vote))
#else
#define canUnlock hasQuorumSince(sentPrevotes, getView(lock[member]), getValue(vote))
#endif
#define lockPermits (lock[member] == NO_VOTE || getValue(lock[member]) == getValue(vote) || canUnlock)
#define isAboveLock (lock[member] == NO_VOTE || getView(vote) > getView(lock[member]))

/* The current view is at least the highest view of an own vote, and allows one vote for each step. */
#ifdef VOTE_IN_LOWER_VIEW
#define isNewView (getView(vote) != voteView[member])
#else
#define isNewView (getView(vote) > voteView[member])
#endif
#define canVote(step) (isNewView || getView(vote) == voteView[member] && !(steps[member] & step))

#ifdef PROPOSER_IGNORES_LOCKS
#define coversLock(holder) true
#else
#define coversLock(holder) (lock[holder] == NO_VOTE || getView(lock[holder]) <= getView(vote))
#endif

inline syncVote(step) {
  steps[member] = (isNewView -> step : steps[member] | step);
  voteView[member] = getView(vote);
  lock[member] = (step == PRECOMMIT && isAboveLock -> vote : lock[member])
}

inline sendVote(sentVotes) {
  votesAreConsistent = !hasVote(sentVotes, vote ^ 1);
  assert(votesAreConsistent);
  sentVotes = sentVotes | (1 << vote)
}

inline checkProperties() {
  decisionIsUnique = !(hasQuorumSince(sentPrecommits, 0, 0) && hasQuorumSince(sentPrecommits, 0, 1));
  assert(decisionIsUnique);

  /*
   * In a timely view an honest proposer knows the quorums of all honest locks, and possibly other quorums. Every
   * honest member must accept the value of the highest; their q prevotes and q precommits then decide it.
   */
  for (vote : 0 .. VOTE_COUNT - 1) {
    if
    :: hasQuorum(sentPrevotes, vote) && coversLock(0) && coversLock(1) && coversLock(2) ->
       for (member : 0 .. HONEST_COUNT - 1) {
         proposalIsAccepted = lockPermits;
         assert(proposalIsAccepted)
       }
    :: else
    fi
  }
}

/* Honest members are interchangeable, so sorting them removes up to five of every six states. */
#define getSortKey(index) \
  (((voteView[index] * 4 + steps[index]) << 24) + (lock[index] << 16) + (sentPrevotes[index] << 8) + sentPrecommits[index])
#define swapValues(values, index) swapped = values[index]; values[index] = values[index + 1]; values[index + 1] = swapped

inline sortPair(index) {
  if
  :: getSortKey(index) > getSortKey(index + 1) ->
     swapValues(voteView, index); swapValues(steps, index); swapValues(lock, index);
     swapValues(sentPrevotes, index); swapValues(sentPrecommits, index)
  :: else
  fi
}

active proctype Committee() {
  do
  :: atomic {
       select (member : 0 .. HONEST_COUNT - 1);
       select (vote : 0 .. VOTE_COUNT - 1);
       if
       :: d_step { canVote(PREVOTE) && lockPermits; syncVote(PREVOTE); sendVote(sentPrevotes[member]) }
       :: d_step {
            canVote(PRECOMMIT) && hasQuorum(sentPrevotes, vote);
            syncVote(PRECOMMIT);
            sendVote(sentPrecommits[member])
          }
       :: d_step { hasQuorum(sentPrevotes, vote) && isAboveLock; lock[member] = vote } /* Catch-up after a restart. */
#ifdef SEND_BEFORE_SYNC
       :: d_step { canVote(PREVOTE) && lockPermits; sendVote(sentPrevotes[member]) } /* Crash before the sync. */
#endif
       :: else -> goto reset
       fi;
       d_step { skip; checkProperties(); sortPair(0); sortPair(1); sortPair(0) };
       skip;
reset: member = 0;
       vote = 0
     }
  od
}
