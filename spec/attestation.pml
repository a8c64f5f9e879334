/*
 * Handovers and released messages in internal/protocol/attestation, for one honest member of every committee. Malicious members
 * have signed everything, so its signature completes an attestation.
 *
 * The chain decides epochs 1 and 2 in order: it includes the certificate, or cancels the epoch, also after it has started.
 * Epoch 0 has started. Each epoch is chain-paced or clock-paced. The member learns each key, decision and round at any later
 * time or never, and can get a key from a peer before the chain has decided. Its chain node may release two messages for one
 * index, and the member restarts, which loses an unsynced release.
 *
 *   G13  handoverIsAdopted, cancelledEpochIsSilent, successionIsComplete, messageIsUnique
 */

#define EPOCH_COUNT 3

/* A set of epochs is a bit mask. */
#define toSet(epoch) (1 << (epoch))
#define contains(set, epoch) (((set) & toSet(epoch)) != 0)

/* The chain. A clock-paced epoch is in due from its epoch_start, and a chain-paced one from its first release. */
byte chainPaced, included = 1, cancelled, due = 1;
/* The member. */
byte heldKeys = 1, heldInclusions, heldCancellations, heldRounds = 1;
/* signers[epoch] holds the previous epochs whose key has signed the handover to epoch. */
byte signers[EPOCH_COUNT];
/* The messages of one index are 1 and 2. signedMessages is a set of them. */
byte release, syncedRelease, signedMessages;

#define isEligible(epoch) (contains(heldKeys, epoch) && !contains(heldCancellations, epoch))
#ifdef START_BY_KEY
#define hasStarted(epoch) true
#else
#define hasStarted(epoch) (contains(chainPaced, epoch) -> contains(heldRounds, epoch) : contains(due, epoch))
#endif
#ifdef ADOPT_PEERS_CERTIFICATE
#define isAdopted(epoch) true
#else
#define isAdopted(epoch) (contains(chainPaced, epoch) || contains(heldInclusions, epoch))
#endif
#define hasGoverned(epoch) (isEligible(epoch) && hasStarted(epoch))
#define getsHandover(epoch) (hasGoverned(epoch) && isAdopted(epoch))

/* Epoch 1 ends the search for the predecessors of epoch 2 if a client can reach it. */
#if defined(STOP_AT_ANY_KEY)
#define hidesPredecessor contains(heldKeys, 1)
#elif defined(STOP_AT_ACTIVE_EPOCH)
#define hidesPredecessor hasGoverned(1)
#else
#define hidesPredecessor getsHandover(1)
#endif
#ifdef SIGN_WHEN_CANCELLED
#define maySign(epoch) (contains(heldKeys, epoch) && hasStarted(epoch))
#else
#define maySign(epoch) hasGoverned(epoch)
#endif
#define isDue(previous, epoch) (maySign(previous) && getsHandover(epoch) && (epoch - previous == 1 || !hidesPredecessor))
#define isCovered(previous, epoch) (isDue(previous, epoch) || contains(signers[epoch], previous))

#define isDecided(epoch) contains(included | cancelled, epoch)
#define changeEpoch(epoch) \
  :: isDecided(epoch - 1) && !isDecided(epoch) -> included = included | toSet(epoch) \
  :: isDecided(epoch - 1) -> cancelled = cancelled | toSet(epoch) \
  :: !contains(chainPaced, epoch) || contains(included & ~cancelled, epoch) -> due = due | toSet(epoch) \
  :: isDecided(epoch - 1) -> heldKeys = heldKeys | toSet(epoch) \
  :: contains(included, epoch) -> heldKeys = heldKeys | toSet(epoch); heldInclusions = heldInclusions | toSet(epoch) \
  :: contains(cancelled, epoch) -> heldCancellations = heldCancellations | toSet(epoch) \
  :: contains(chainPaced & due & heldKeys, epoch) -> heldRounds = heldRounds | toSet(epoch)

#define checkProperty(name, condition) name = (condition); assert(name)

#define signHandover(previous, epoch) \
  :: isDue(previous, epoch) -> \
     checkProperty(handoverIsAdopted, contains(included & due, epoch)); \
     checkProperty(cancelledEpochIsSilent, !contains(heldCancellations, previous) && !contains(heldCancellations, epoch)); \
     signers[epoch] = signers[epoch] | toSet(previous)

#ifdef SEND_BEFORE_SYNC
#define SIGNABLE release
#else
#define SIGNABLE syncedRelease
#endif

active proctype Member() {
  bool handoverIsAdopted = true, cancelledEpochIsSilent = true, successionIsComplete = true, messageIsUnique = true;
  select(chainPaced : 0 .. 7);
  do
  :: atomic {
       if
       changeEpoch(1)
       changeEpoch(2)
       signHandover(0, 1)
       signHandover(0, 2)
       signHandover(1, 2)
       :: release == 0 -> select(release : 1 .. 2)
       :: syncedRelease = release
       :: SIGNABLE != 0 -> signedMessages = signedMessages | SIGNABLE
       :: /* Restart. */
          release = syncedRelease
       fi;
       skip;
       d_step {
         /* A client with the key of epoch 0 reaches every epoch that gets a handover, once the due ones are signed. */
         checkProperty(successionIsComplete, (!getsHandover(1) || isCovered(0, 1)) &&
           (!getsHandover(2) || isCovered(0, 2) || (isCovered(0, 1) && isCovered(1, 2))));
         checkProperty(messageIsUnique, signedMessages != 3)
       }
     }
  od
}
