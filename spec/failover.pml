/*
 * Which data directory of one validator votes, in internal/protocol/ceremony, for n = 4, f = 1, q = 3.
 *
 * Directory 0 was the active one when the ceremony was announced, or is the validator's first. Directory 1 is created
 * later, and its lookup of the address record may miss directory 0. Both may run at once, restart and stand by. A
 * message or an address record reaches any subset of the three other members. Every directory signs deterministic messages, such as its report.
 *
 * Properties: oneDirectoryVotes (G5: directory 1 votes only if its lookup failed, and neither a message nor a record of
 * directory 0 had reached a quorum), and voterKeepsVote (G3: no restart, standby or message of the other directory ends a vote;
 * only a record of an earlier directory does).
 */

#define bit(index) (1 << (index))
#define countPeers(set) (((set) & 1) + (((set) >> 1) & 1) + (((set) >> 2) & 1))

mtype = { ACTIVE, FIRST, LATER, OPEN, PROVEN, REFUTED };

mtype tenure[2];
/* The bitmaps of the members that hold a message of each directory. */
byte holders[2];
/* The bitmaps of the members that have ever held a record of directory 0, and of those that have replaced it with directory 1's. */
byte recordHolders, replacers;
bool wasKnownToQuorum;

#if defined(SYNC_OMITS_RECORD)
#define reportsRecord(peer) false
#elif defined(REPLACED_RECORD_IS_DROPPED)
#define reportsRecord(peer) ((recordHolders & ~replacers & bit(peer)) != 0)
#else
#define reportsRecord(peer) ((recordHolders & bit(peer)) != 0)
#endif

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
  bool storesForeignMessage, hasEarlierRecord, hasVoted;
  bool oneDirectoryVotes = true, voterKeepsVote = true;
  if
  :: _pid == 0 -> tenure[0] = ACTIVE
  :: _pid == 0 -> tenure[0] = FIRST
  :: d_step { _pid == 1; tenure[1] = LATER }
  :: atomic {
       _pid == 1;
       /* The members are symmetric, so only the number of holders matters. */
       select(peer : 0 .. 3);
       recordHolders = bit(peer) - 1;
       peer = 0;
       tenure[1] = FIRST;
       wasKnownToQuorum = countPeers(holders[0] | recordHolders) >= 2
     }
  fi;
  do
  :: atomic { select(peer : 0 .. 2); holders[_pid] = holders[_pid] | bit(peer); peer = 0 }
#ifdef REPLACED_RECORD_IS_DROPPED
  :: atomic { _pid == 1; select(peer : 0 .. 2); replacers = replacers | (recordHolders & bit(peer)); peer = 0 }
#endif
  :: atomic { /* A sync. */
       select(peer : 0 .. 2);
       if
       :: _pid == 1 && reportsRecord(peer) -> hasEarlierRecord = true; tenure[1] = LATER
       :: else
       fi;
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
  :: d_step { hasVoted; voterKeepsVote = mayVote || hasEarlierRecord; assert(voterKeepsVote) }
  od
}
