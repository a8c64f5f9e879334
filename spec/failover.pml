/*
 * Which data directory of one validator votes, in internal/protocol/ceremony, for n = 4, f = 1, q = 3.
 *
 * Directory 0 was the active one when the ceremony was announced, or is the validator's first. Directory 1 is created
 * later, and its lookup of the address record may miss directory 0. Both may run at once, restart and stand by. A
 * message reaches any subset of the three other members. Every directory signs deterministic messages, such as its report.
 *
 * Properties: oneDirectoryVotes (G5: directory 1 votes only if its lookup failed, and no message of directory 0 had
 * reached a quorum), and voterKeepsVote (G3: no restart, standby or message of the other directory ends a vote).
 */

#define bit(index) (1 << (index))
#define countPeers(set) (((set) & 1) + (((set) >> 1) & 1) + (((set) >> 2) & 1))

mtype = { ACTIVE, FIRST, LATER, OPEN, PROVEN, REFUTED };

mtype tenure[2];
/* The bitmaps of the members that hold a message of each directory. */
byte holders[2];
bool wasKnownToQuorum;

#if defined(FIRST_AFTER_TIMEOUT)
#define hasSyncedQuorum true
#elif defined(FIRST_AFTER_F_SYNCS)
#define hasSyncedQuorum (countPeers(synced) >= 1)
#else
#define hasSyncedQuorum (countPeers(synced) >= 2)
#endif

#ifdef LATER_VOTES
#define mayVote (tenure[_pid] != FIRST || verdict == PROVEN)
#else
#define mayVote (tenure[_pid] == ACTIVE || (tenure[_pid] == FIRST && verdict == PROVEN))
#endif

active [2] proctype Directory() {
  mtype verdict = OPEN;
  byte synced, peer;
  /* A message of the other directory looks like an own one once it is on this disk. */
  bool storesForeignMessage, hasVoted;
  bool oneDirectoryVotes = true, voterKeepsVote = true;
  if
  :: _pid == 0 -> tenure[0] = ACTIVE
  :: _pid == 0 -> tenure[0] = FIRST
  :: d_step { _pid == 1; tenure[1] = LATER }
  :: d_step { _pid == 1; tenure[1] = FIRST; wasKnownToQuorum = countPeers(holders[0]) >= 2 }
  fi;
  do
  :: atomic { select(peer : 0 .. 2); holders[_pid] = holders[_pid] | bit(peer); peer = 0 }
  :: atomic { /* A sync. */
       select(peer : 0 .. 2);
       if
       :: (holders[1 - _pid] & bit(peer)) != 0 && !storesForeignMessage ->
          storesForeignMessage = true;
          verdict = (verdict == OPEN -> REFUTED : verdict)
       :: else
       fi;
       synced = synced | bit(peer);
       peer = 0
     }
  :: d_step { tenure[_pid] == FIRST && verdict == OPEN && hasSyncedQuorum; verdict = PROVEN }
  :: d_step { /* A restart, or the end of a standby. */
       synced = 0;
#if defined(REFUTATION_NOT_STORED)
       verdict = (verdict == REFUTED -> OPEN : verdict)
#elif defined(PROOF_NOT_STORED)
       verdict = (verdict == PROVEN -> OPEN : verdict)
#elif defined(STANDBY_ENDS_VOTE)
       tenure[_pid] = LATER
#endif
     }
  :: d_step {
       mayVote;
       hasVoted = true;
       oneDirectoryVotes = _pid == 0 || (tenure[1] == FIRST && !wasKnownToQuorum);
       assert(oneDirectoryVotes)
     }
  :: d_step { hasVoted; voterKeepsVote = mayVote; assert(voterKeepsVote) }
  od
}
