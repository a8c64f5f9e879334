/*
 * How many double signers two certificates need, for committees of 4 to 16 members and of 150.
 *
 * A double signer is malicious or runs twice. It has signed an abort, and a confirmation of each of two keys. Every other
 * member signs at most one of the three (outcome.pml), in any combination. That covers every partition, and even a
 * failure of the agreement (agreement.pml). Members are interchangeable, so the model only counts them.
 *
 * The run without a mutation has one double signer fewer than each bound. KEY_BOUND_AT=n and OUTCOME_BOUND_AT=n reach a
 * bound in a committee of n.
 *
 * Properties: keyIsUnique (G1: with f double signers), and certificatesAreExclusive (G4: with floor(n/2)-f).
 */

#define faultLimit ((memberCount - 1) / 3)
#define quorum (memberCount - faultLimit)
#define majority (memberCount / 2 + 1)

#ifdef FAILURE_BY_F_PLUS_ONE
#define failureCount (faultLimit + 1)
#else
#define failureCount majority
#endif

#ifdef KEY_BOUND_AT
#define keySignerCount (faultLimit + 1)
#else
#define keySignerCount faultLimit
#endif

#ifdef OUTCOME_BOUND_AT
#define outcomeSignerCount (majority - faultLimit)
#else
#define outcomeSignerCount (majority - faultLimit - 1)
#endif

init {
  byte memberCount, firstKeyCount, secondKeyCount, abortCount;
  bool keyIsUnique, certificatesAreExclusive;
#if defined(KEY_BOUND_AT)
  memberCount = KEY_BOUND_AT;
#elif defined(OUTCOME_BOUND_AT)
  memberCount = OUTCOME_BOUND_AT;
#else
  if
  :: select(memberCount : 4 .. 16)
  :: memberCount = 150
  fi;
#endif
  if
  :: do
     :: d_step { firstKeyCount + secondKeyCount + keySignerCount < memberCount; firstKeyCount++ }
     :: d_step { firstKeyCount + secondKeyCount + keySignerCount < memberCount; secondKeyCount++ }
     :: d_step {
          keyIsUnique = firstKeyCount + keySignerCount < quorum || secondKeyCount + keySignerCount < quorum;
          assert(keyIsUnique)
        }
     od
  :: do
     :: d_step { firstKeyCount + abortCount + outcomeSignerCount < memberCount; firstKeyCount++ }
     :: d_step { firstKeyCount + abortCount + outcomeSignerCount < memberCount; abortCount++ }
     :: d_step {
          certificatesAreExclusive = firstKeyCount + outcomeSignerCount < quorum || abortCount + outcomeSignerCount < failureCount;
          assert(certificatesAreExclusive)
        }
     od
  fi
}
