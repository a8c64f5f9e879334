/*
 * The handover of internal/protocol/handover and internal/service/epochs, for three epochs and two nodes.
 *
 * Both nodes are members of every epoch, and a round needs both. A node's mesh is the set of epochs whose other members
 * it stays connected to. Epoch 0 has a key and a stray, high number. Each later epoch may get a success certificate, a
 * failure certificate, both or neither, at any time. Epoch 2 starts after epoch 1, or together with it as a retry. The
 * chain may cancel any epoch. Each announcement, certificate and cancellation reaches each node at any time, or never.
 *
 * Node 0 also restarts, with another beacon_period; steps its clock ahead and back; and loses any epoch's records, which
 * covers every older or empty disk. The nodes are otherwise symmetric, so only node 0 prunes and is checked.
 * A node with data refuses another period, and a version 2 announcement holds its own. DISK_LOSS_AND_PERIOD_CHANGE
 * shows what remains in version 1: an empty disk with a wrong network file.
 *
 * Some epochs may be chain-paced. The chain releases a round of any epoch that has a key, and node 0's chain node passes
 * that on at any time, or never; a restart forgets it. A round is known as soon as node 0 signs it, because node 1 may
 * be malicious. In these runs node 1 holds the chain's state without delay, which keeps the state space small.
 *
 * computePlan follows ComputePlanDescending. The properties are stated on sets of epochs, without its counters:
 *   G8   meshIsComplete, meshIsMinimal
 *   G9   beaconContinues, chainDecides, cancelledEpochIsSilent, releaseIsSigned
 *   G10  roundIsAvailable, dueTimeIsStable, for one served round that is chosen nondeterministically
 *   G11  roundIsReleased, startIsProven
 */

#define EPOCH_COUNT 3
#define LAST_TIME 2
#define RETAIN_COUNT 1

/* A set of epochs is a bit mask. Bits ascend in the order of epoch_start. */
#define toSet(epoch) (1 << (epoch))
#define contains(set, epoch) ((((set) >> (epoch)) & 1) == 1)
#define isSubset(subset, set) (((subset) & ~(set)) == 0)
#define selectLast(set) ((set) >= 4 -> 4 : ((set) >= 2 -> 2 : (set)))
#define selectStarted(time) ((time) == 0 -> 1 : ((time) == 1 && !isRetry -> 3 : 7))
#define selectEligible(node) (succeeded[node] & ~cancelled[node])
#define selectUpTo(set) ((set) >= 4 -> 7 : ((set) >= 2 -> 3 : (set)))
/* The eligible epochs that have started: by the clock, by a verified round, or because a later one has. */
#define selectBegun(eligible, time, rounds) ((eligible) & selectUpTo((eligible) & ((selectStarted(time) & ~chainPaced) | (rounds))))
#define LOCAL_TIME (isClockAhead -> LAST_TIME : trueTime)

byte trueTime;
bool isRetry;
byte chainSucceeded = 1, chainCancelled;
byte announced[2] = 1, succeeded[2] = 1, cancelled[2];

/* Chain-paced epochs, those that the chain has released, and those of which anybody knows a round. */
byte chainPaced, chainReleased, known;
/* verified holds the stored start markers, and released the releases in the memory of node 0. */
byte verified[2], released;

/* The remaining state of node 0. acknowledged holds the cancellations that it has confirmed to the chain. */
byte failed, pruned, acknowledged;
bool isClockAhead;

/* The checked round. isExpired means that more than RETAIN_COUNT later epochs were eligible and had truly started. */
byte servedEpoch;
bool isServedLate, isExpired;
/* Whether the network file's period, and the one that the round's epoch uses, differ from that of the served round. */
bool isFilePeriodChanged, isEpochPeriodChanged;

/* Results of computePlan, and temporaries. They are used within one step only. */
hidden byte activeSet, meshSet, keptSet, ownActiveSet, ownMeshSet, expectedSet;
hidden byte position, epoch, age, startedCount, uncancelledCount, eligibleCount, isEligible, hasStarted;

inline computePlan(node, time) {
  activeSet = 0; meshSet = 0; keptSet = 0; startedCount = 0; uncancelledCount = 0; eligibleCount = 0;
  for (position : 1 .. EPOCH_COUNT) {
#ifdef ORDER_BY_NUMBER
    epoch = (EPOCH_COUNT + 1 - position) % EPOCH_COUNT;
#else
    epoch = EPOCH_COUNT - position;
#endif
#if defined(ACTIVE_WITHOUT_KEY)
    isEligible = !contains(cancelled[node], epoch);
#elif defined(ACTIVE_WHEN_CANCELLED)
    isEligible = contains(succeeded[node], epoch);
#elif defined(FAILURE_OUTRANKS_SUCCESS)
    isEligible = contains(selectEligible(node) & ~failed, epoch);
#else
    isEligible = contains(selectEligible(node), epoch);
#endif
#if defined(START_BY_CLOCK)
    hasStarted = contains(selectStarted(time) | verified[node], epoch);
#elif defined(START_BY_RELEASE)
    hasStarted = contains((contains(chainPaced & succeeded[node], epoch) -> verified[node] | released : selectStarted(time)), epoch);
#else
    hasStarted = contains((contains(chainPaced & succeeded[node], epoch) -> verified[node] : selectStarted(time)), epoch);
#endif
#ifdef KEYLESS_EPOCH_STARTS_OTHERS
    hasStarted = hasStarted || startedCount > 0;
#endif
    hasStarted = hasStarted || eligibleCount > 0;
    if
    :: !contains(announced[node], epoch)
    :: contains(announced[node], epoch) && !hasStarted ->
       meshSet = meshSet | (toSet(epoch) & ~cancelled[node]);
       keptSet = keptSet | toSet(epoch)
    :: else ->
#ifdef FAILED_EPOCHS_USE_RETENTION
       age = startedCount;
#else
       age = (contains(succeeded[node], epoch) -> eligibleCount : startedCount);
#endif
       activeSet = activeSet | ((isEligible && eligibleCount == 0) << epoch);
#ifdef NEVER_LEAVE_MESH
       uncancelledCount = 0;
#endif
       meshSet = meshSet | ((!contains(cancelled[node], epoch) && uncancelledCount == 0) << epoch);
       keptSet = keptSet | ((age <= RETAIN_COUNT) << epoch);
       startedCount++;
       uncancelledCount = uncancelledCount + !contains(cancelled[node], epoch);
       eligibleCount = eligibleCount + isEligible
    fi
  }
#ifndef MESH_FOLLOWS_CLOCK
  meshSet = meshSet | activeSet;
#endif
  keptSet = keptSet | meshSet
}

/* The chain-paced epochs of which node 0 signs a round. */
#if defined(SIGN_BY_CLOCK)
#define SIGNABLE (selectEligible(0) & chainPaced & (released | selectStarted(LOCAL_TIME)))
#elif defined(SIGN_ON_REQUEST)
#define SIGNABLE (selectEligible(0) & chainPaced)
#elif defined(SIGN_ONLY_WHEN_ACTIVE)
#define SIGNABLE (released & selectLast(selectBegun(selectEligible(0), LOCAL_TIME, verified[0])))
#else
#define SIGNABLE (selectEligible(0) & (released | verified[0]))
#endif

#define checkProperty(name, condition) name = (condition); assert(name)

inline checkProperties() {
  computePlan(0, LOCAL_TIME);
  ownActiveSet = activeSet; ownMeshSet = meshSet;
  computePlan(1, trueTime);

  checkProperty(meshIsMinimal, ownActiveSet == 0 || (ownMeshSet & (ownActiveSet - 1)) == 0);
  checkProperty(cancelledEpochIsSilent, ((ownActiveSet | ownMeshSet) & acknowledged) == 0);
  expectedSet = selectBegun(selectEligible(0), LOCAL_TIME, verified[0]);
  checkProperty(roundIsReleased, isSubset(known, chainReleased));
  checkProperty(startIsProven, isSubset(ownActiveSet & chainPaced & succeeded[0], verified[0] & known));
  checkProperty(releaseIsSigned, isSubset(released & selectEligible(0), SIGNABLE));
  checkProperty(beaconContinues, expectedSet == 0 || (ownActiveSet & expectedSet) != 0);
  expectedSet = announced[0] & ~cancelled[0] & ~selectUpTo(expectedSet) & (succeeded[0] | ~selectStarted(LOCAL_TIME));
  checkProperty(meshIsComplete, isSubset(ownActiveSet | expectedSet, ownMeshSet));

  /* Nodes that hold the chain's state since its active epoch produce the rounds of that epoch. */
  expectedSet = selectBegun(chainSucceeded & ~chainCancelled, trueTime, known);
  expectedSet = selectLast(expectedSet);
  checkProperty(chainDecides,
    isClockAhead || !isSubset(expectedSet, succeeded[0] & succeeded[1]) || !isSubset(expectedSet & chainPaced, verified[0]) ||
    !isSubset(chainCancelled & succeeded[0], cancelled[0]) || !isSubset(chainCancelled & succeeded[1], cancelled[1]) ||
    (ownActiveSet & activeSet & ownMeshSet & meshSet) == expectedSet);

  isExpired = isExpired || (servedEpoch == 1 && isSubset(6, selectBegun(selectEligible(0), trueTime, verified[0])));
  expectedSet = pruned;
#ifdef HIDE_ROUNDS_AFTER_END
  expectedSet = expectedSet | (isServedLate && ownActiveSet > servedEpoch -> servedEpoch : 0);
#endif
#ifdef HIDE_CANCELLED_ROUNDS
  expectedSet = expectedSet | cancelled[0];
#endif
  checkProperty(roundIsAvailable, (servedEpoch & expectedSet) == 0 || isExpired);
  checkProperty(dueTimeIsStable, !isEpochPeriodChanged)
}

#ifdef REPLAY_CLEARS_CANCELLATION
#define KEPT_ON_REPLAY(set) ~(set)
#else
#define KEPT_ON_REPLAY(set) 7
#endif

#ifdef PRUNE_BY_LOCAL_CLOCK
#define PRUNING_TIME LOCAL_TIME
#else
#define PRUNING_TIME trueTime
#endif

#ifdef DISK_LOSS_AND_PERIOD_CHANGE
#define LOSABLE_PERIODS 7
#else
#define LOSABLE_PERIODS 0
#endif

#define deliverToNode(node, set) \
  :: isEpochPeriodChanged = ((servedEpoch & set & ~announced[node]) != 0 -> isFilePeriodChanged : isEpochPeriodChanged); \
     announced[node] = announced[node] | set; cancelled[node] = cancelled[node] & KEPT_ON_REPLAY(set) \
  :: (announced[node] & chainSucceeded & set) != 0 -> succeeded[node] = succeeded[node] | set \
  :: (announced[node] & chainCancelled & set) != 0 -> \
     cancelled[node] = cancelled[node] | set; acknowledged = acknowledged | (node == 0 -> set : 0)

#define changeEpoch(set) \
  :: chainSucceeded = chainSucceeded | set \
  :: chainCancelled = chainCancelled | set \
  deliverToNode(0, set) \
  deliverToNode(1, set) \
  :: chainPaced == 0 && (announced[0] & set & ~1) != 0 -> failed = failed | set \
  :: (chainPaced & chainSucceeded & set) != 0 -> chainReleased = chainReleased | set \
  :: (chainReleased & announced[0] & set) != 0 -> released = released | set \
  :: (SIGNABLE & set) != 0 -> known = known | set \
  :: (known & succeeded[0] & set) != 0 -> verified[0] = verified[0] | set \
  :: !isFilePeriodChanged || (servedEpoch & set & ~LOSABLE_PERIODS) == 0 -> \
     announced[0] = announced[0] & ~set; succeeded[0] = succeeded[0] & ~set; cancelled[0] = cancelled[0] & ~set; \
     failed = failed & ~set; pruned = pruned & ~set; acknowledged = acknowledged & ~set; \
     verified[0] = verified[0] & ~set; released = 0

active proctype Network() {
  bool meshIsComplete = true, meshIsMinimal = true, beaconContinues = true, chainDecides = true;
  bool cancelledEpochIsSilent = true, roundIsAvailable = true, dueTimeIsStable = true;
  bool roundIsReleased = true, startIsProven = true, releaseIsSigned = true;
  if
  :: chainPaced = 2 /* Clock, chain, clock. */
  :: chainPaced = 6 /* Clock, chain, chain. */
  :: isRetry = true
  :: skip
  fi;
  do
  :: atomic {
       if
       changeEpoch(1)
       changeEpoch(2)
       changeEpoch(4)
       :: trueTime < LAST_TIME -> trueTime++
       :: isClockAhead = !isClockAhead
       :: /* Restart with another beacon_period. */
          released = 0;
          isFilePeriodChanged = chainPaced == 0 && (servedEpoch & (announced[0] | LOSABLE_PERIODS)) != 0;
#ifdef PERIOD_NOT_FROZEN
          isEpochPeriodChanged = isFilePeriodChanged;
#endif
#ifdef CANCELLATION_NOT_STORED
          cancelled[0] = 0
#endif
       :: d_step { computePlan(0, PRUNING_TIME); pruned = pruned | (succeeded[0] & ~keptSet) }
       :: d_step { /* Both nodes sign the current round, and node 0 serves it. */
            servedEpoch == 0;
            computePlan(0, LOCAL_TIME);
            ownActiveSet = activeSet & meshSet & ~pruned;
            computePlan(1, trueTime);
            servedEpoch = ownActiveSet & activeSet & meshSet;
            isServedLate = servedEpoch != 0 && trueTime == LAST_TIME
          }
       fi;
       skip;
       d_step {
         if
         :: chainPaced != 0 -> announced[1] = 7; succeeded[1] = chainSucceeded; cancelled[1] = chainCancelled; verified[1] = known
         :: else
         fi;
         checkProperties()
       }
     }
  od
}
