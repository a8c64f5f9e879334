/*
 * The voting right of internal/protocol/standby and its use in internal/protocol/ceremony, for n = 4, f = 1, q = 3.
 *
 * No member is malicious. One has three machines that start with empty data directories: its first, and two declared spares.
 * Each machine may restart, lose its directory, stand by and take over at any time, and any number may be active. The
 * network is arbitrary: a machine may never learn what another has signed, and a release may arrive late, twice or
 * never. Any number of the other three members confirm, and the rest abort, which covers every partition.
 *
 * A new directory that is no declared spare is the first if the validator has no record. It learns that from an established
 * peer, or as a candidate from the count of new directories, which is assumed to be too low if an earlier record exists.
 * A candidate stays one after a confirmation, unless that belongs to a restore. Any other new directory inherits the
 * right only on the machine that signed that record, which a loopback address proves. The operator confirms a takeover
 * only when the other machines that have run are off for good. Their releases may still arrive, and a new spare may start.
 *
 * Properties: certificatesAreExclusive (G4), signaturesAreConsistent (G5).
 */

#define bit(machine) (1 << (machine))

mtype = { UNDECIDED, HELD, MISSING };

bool isStarted, isDeadlinePassed;
/* The machine that signed the highest record, and whether its directory held the right. */
byte recordMachine;
bool hasRecord, isRecordConfirmed;
/* Bitmaps of the machines that have run, that are off for good, and for whose process a release was sent. */
byte booted, stopped, released;
bool hasVoted, hasConfirmed, hasAborted;
byte otherConfirmationCount;

#ifdef SIGN_WITHOUT_RIGHT
#define maySign true
#else
#define maySign (right == HELD)
#endif

#ifdef VOTE_AFTER_LATE_TAKEOVER
#define mayVote maySign
#else
#define mayVote (maySign && !isLate)
#endif

#ifdef RELEASE_WITHOUT_RIGHT
#define mayRelease true
#else
#define mayRelease (right == HELD)
#endif

#ifdef INHERIT_MISSING_RIGHT
#define mayInherit (recordMachine == _pid)
#else
#define mayInherit (recordMachine == _pid && isRecordConfirmed)
#endif

#if defined(SPARE_MAY_BE_FIRST)
#define mayBeFirst (!hasRecord || _pid != 0) /* spares that meet only each other learn of no record */
#elif defined(TRUST_NEW_PEER)
#define mayBeFirst (_pid == 0)
#else
#define mayBeFirst (_pid == 0 && !hasRecord)
#endif

#define isRunning ((stopped & bit(_pid)) == 0)

inline holdRight() {
  right = HELD;
  isLate = isStarted
}

inline publishRecord() {
  hasRecord = true;
  recordMachine = _pid;
  isRecordConfirmed = right == HELD
}

/* The second property implies the first. Two machines suffice to violate the first. */
#if defined(SIGN_WITHOUT_RIGHT) || defined(RIGHT_AFTER_TIMEOUT)
#define CHECK_CERTIFICATES
#define MACHINE_COUNT 2
#else
#define MACHINE_COUNT 3
#endif

inline checkProperties() {
#ifdef CHECK_CERTIFICATES
  certificatesAreExclusive = hasConfirmed + otherConfirmationCount < 3 || hasAborted + (3 - otherConfirmationCount) < 2;
  assert(certificatesAreExclusive)
#else
  signaturesAreConsistent = signaturesAreConsistent && !(hasConfirmed && hasAborted);
  assert(signaturesAreConsistent)
#endif
}

active [MACHINE_COUNT] proctype Machine() {
  mtype right = UNDECIDED;
  /* isLate means that the directory obtained the right after ceremony_start. */
  bool isLate, isCandidate, hasConfirmedTakeover, isReleaseUnsynced, hasOwnVote, hasOwnConfirmation;
  bool certificatesAreExclusive = true, signaturesAreConsistent = true;
  do
  :: d_step { /* The lookup of a new directory, or its timeout. */
       isRunning && right == UNDECIDED;
       booted = booted | bit(_pid);
       isCandidate = mayBeFirst;
       if
       :: mayInherit -> holdRight()
       :: else -> right = MISSING
       fi;
       publishRecord()
     }
  :: d_step { /* The directory proves to be the first. */
       isRunning && isCandidate;
       right = HELD;
       isLate = false;
       isCandidate = false;
       publishRecord()
     }
  :: d_step { isRunning && right != UNDECIDED; publishRecord() } /* A takeover. */
  :: d_step { /* Standby, in favour of the process that has published the highest record. */
       isRunning && mayRelease && recordMachine != _pid;
       right = MISSING;
       isLate = false;
       isCandidate = false;
#ifdef RELEASE_BEFORE_SYNC
       isReleaseUnsynced = true;
#endif
#ifndef KEEP_STALE_RELEASE
       released = (hasConfirmedTakeover -> released & ~bit(_pid) : released);
#endif
       released = released | bit(recordMachine)
     }
  :: d_step {
       isRunning && (released & bit(_pid)) != 0;
#ifndef ACCEPT_RELEASE_TWICE
       released = released & ~bit(_pid);
#endif
       holdRight()
     }
  :: d_step { /* The operator confirms the takeover. */
       isRunning;
       booted = booted | bit(_pid);
       hasConfirmedTakeover = true;
#ifndef RIGHT_AFTER_TIMEOUT
       stopped = booted & ~bit(_pid);
#endif
       holdRight();
       if
       :: !hasRecord -> publishRecord()
       :: else
       fi
     }
#ifdef RESTORE_KEEPS_CANDIDATE
  /* Otherwise a restore equals the loss of the directory and a confirmation. */
  :: d_step { isRunning && _pid == 0 && right == HELD; isCandidate = true; hasOwnVote = false; holdRight() }
#endif
  :: d_step { isRunning && isReleaseUnsynced; right = HELD } /* A restart. */
  :: d_step { /* The loss of the directory, and with it of the process. */
       isRunning;
       right = UNDECIDED;
       released = released & ~bit(_pid);
       isLate = isStarted;
       isCandidate = false;
       hasConfirmedTakeover = false;
       isReleaseUnsynced = false;
       hasOwnVote = false;
       hasOwnConfirmation = false
     }
  :: d_step {
       isRunning && isStarted && mayVote && !hasOwnVote;
       signaturesAreConsistent = !hasVoted;
       hasOwnVote = true;
       hasVoted = true;
       checkProperties()
     }
  :: d_step {
       isRunning && isStarted && !isDeadlinePassed && maySign;
       hasOwnConfirmation = true;
       hasConfirmed = true;
       checkProperties()
     }
  :: d_step { isRunning && isDeadlinePassed && mayVote && !hasOwnConfirmation; hasAborted = true; checkProperties() }
  od
}

active proctype Environment() {
#ifdef CHECK_CERTIFICATES
  select(otherConfirmationCount : 0 .. 3);
#endif
  isStarted = true;
  isDeadlinePassed = true
}
