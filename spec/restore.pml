/*
 * The catch-up of a member that starts during a ceremony, in internal/protocol/ceremony, for n = 7, f = 2.
 *
 * Its disk may be a backup that lacks one of its votes. The four honest members hold that vote, and the f malicious
 * ones hide it. The member can reach any subset of them. It connects in any order, and to all of that subset within the
 * redial time.
 *
 * Properties: voteIsAdopted (G5: it signs only after it has adopted the vote, unless all its links are to malicious
 * members), and memberResumes (G3: one link is enough).
 */

#define FAULT_LIMIT 2
#define HONEST_PEERS 15

byte reachable, connected, synced, syncedCount;
bool hasRedialed;

#ifdef CATCH_UP_ON_F_SYNCS
#define hasEnoughSyncs (syncedCount >= FAULT_LIMIT)
#else
#define hasEnoughSyncs (syncedCount > FAULT_LIMIT)
#endif

#if defined(NO_REDIAL_TIME)
#define hasSyncedAll (synced == connected && synced != 0)
#elif defined(IGNORE_PENDING_PEERS)
#define hasSyncedAll (hasRedialed && synced != 0)
#elif defined(CATCH_UP_ALONE)
#define hasSyncedAll (hasRedialed && synced == connected)
#elif defined(REQUIRE_ENOUGH_SYNCS)
#define hasSyncedAll false
#else
#define hasSyncedAll (hasRedialed && synced == connected && synced != 0)
#endif

#define isCaughtUp (hasEnoughSyncs || hasSyncedAll)

init {
  byte peer;
  bool voteIsAdopted = true, memberResumes = true;
  select(reachable : 0 .. 63);
  do
  :: atomic { select(peer : 0 .. 5); connected = connected | (reachable & (1 << peer)); peer = 0 }
  :: atomic {
       select(peer : 0 .. 5);
       syncedCount = syncedCount + (((connected & ~synced) >> peer) & 1);
       synced = synced | (connected & (1 << peer));
       peer = 0
     }
  :: d_step { connected == reachable; hasRedialed = true }
  :: d_step {
       isCaughtUp;
       voteIsAdopted = (synced & HONEST_PEERS) != 0 || (reachable != 0 && (reachable & HONEST_PEERS) == 0);
       assert(voteIsAdopted)
     }
  :: d_step { hasRedialed && reachable != 0 && synced == reachable; memberResumes = isCaughtUp; assert(memberResumes) }
  od
}
