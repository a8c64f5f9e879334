/*
 * Confirmation and abort in internal/protocol/ceremony for n = 4, f = 1, q = 3.
 *
 * agreement.pml shows that honest members compute one key. Here each member signs, syncs and sends in separate
 * steps, and may crash between any two. Its clock passes the deadline at any time. Each member may also suffer
 * either backward clock steps or the loss of its disk; a member that suffers both, or that restores an old disk,
 * counts as the malicious one.
 *
 * The two certificates need a quorum and a majority, which overlap in two members. So the malicious member signs both
 * a confirmation and an abort, and still completes at most one. certificates.pml has the bound for other sizes.
 *
 * Properties: certificatesAreExclusive (G4), signaturesAreConsistent (G5), successIsDurable (G2).
 */

#define HONEST_COUNT 3

#ifdef QUORUM_ONE_LOWER
#define SUCCESS_COUNT 2
#else
#define SUCCESS_COUNT 3
#endif

#ifdef FAILURE_COUNT_ONE_LOWER
#define FAILURE_COUNT 2
#else
#define FAILURE_COUNT 3
#endif

/* Bits of memory, disk and sent. */
#define CONFIRMATION 1
#define ABORT 2
#define SHARE 4
#define SUCCESS_CERTIFICATE 8
#define LATE_ANNOUNCEMENT 16
#define SIGNATURES (CONFIRMATION | ABORT)
#define SUCCESS (SHARE | SUCCESS_CERTIFICATE)

byte sent[HONEST_COUNT + 1];

#define hasAll(set, bits) (((set) & (bits)) == (bits))
#define hasNone(set, bits) (((set) & (bits)) == 0)
#define countSent(kind) (hasAll(sent[0], kind) + hasAll(sent[1], kind) + hasAll(sent[2], kind) + hasAll(sent[3], kind))

#ifdef CONFIRM_AFTER_ABORT
#define PREVENTS_CONFIRMATION CONFIRMATION
#else
#define PREVENTS_CONFIRMATION SIGNATURES
#endif

#if defined(ABORT_AFTER_CONFIRM)
#define PREVENTS_ABORT (ABORT | SUCCESS_CERTIFICATE | LATE_ANNOUNCEMENT)
#elif defined(ABORT_AFTER_DISK_LOSS)
#define PREVENTS_ABORT (SIGNATURES | SUCCESS_CERTIFICATE)
#else
#define PREVENTS_ABORT (SIGNATURES | SUCCESS_CERTIFICATE | LATE_ANNOUNCEMENT)
#endif

#ifdef SEND_BEFORE_SYNC
#define SEND_SOURCE memory
#else
#define SEND_SOURCE disk
#endif

#ifdef REPORT_BEFORE_SYNC
#define REPORT_SOURCE memory
#else
#define REPORT_SOURCE disk
#endif

active [HONEST_COUNT] proctype Member() {
  byte memory, disk;
  bool isPastDeadline, canLoseDisk, hasReportedSuccess;
  bool signaturesAreConsistent = true, successIsDurable = true, certificatesAreExclusive = true;
  if
  :: canLoseDisk = true
  :: skip
  fi;
  do
  :: isPastDeadline = true
  :: d_step { !canLoseDisk; isPastDeadline = false }
  :: memory = memory | SHARE
  :: d_step {
       !isPastDeadline && hasAll(memory, SHARE) && hasNone(memory, PREVENTS_CONFIRMATION);
       memory = memory | CONFIRMATION
     }
  :: d_step { isPastDeadline && hasNone(memory, PREVENTS_ABORT); memory = memory | ABORT }
  :: d_step { countSent(CONFIRMATION) >= SUCCESS_COUNT; memory = memory | SUCCESS_CERTIFICATE }
  :: disk = memory
  :: d_step {
       sent[_pid] = sent[_pid] | (SEND_SOURCE & SIGNATURES);
       signaturesAreConsistent = !hasAll(sent[_pid], SIGNATURES);
       assert(signaturesAreConsistent);
       certificatesAreExclusive = countSent(CONFIRMATION) < SUCCESS_COUNT || countSent(ABORT) < FAILURE_COUNT;
       assert(certificatesAreExclusive)
     }
  :: d_step { /* A report affects no other member, so checking one member is enough. */
       _pid == 0 && hasAll(REPORT_SOURCE, SUCCESS);
       hasReportedSuccess = true
     }
  :: d_step { /* Restart. */
       memory = disk;
       successIsDurable = !hasReportedSuccess || hasAll(memory, SUCCESS);
       assert(successIsDurable)
     }
  :: d_step { canLoseDisk; disk = LATE_ANNOUNCEMENT; memory = disk; hasReportedSuccess = false }
  od
}

active proctype MaliciousMember() {
  sent[_pid] = SIGNATURES
}
