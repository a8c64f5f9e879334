# ceremony-1: variants of one lottery proposal filled disks

**Found by** a model that tested the ceremony, on real processes.

**Symptom.** One member repeated its proposal of round 1, each time with another valid proof of its ticket. Its target stored 100 MiB a minute, kept all
as evidence, and passed them on. A restarted member never finished its sync, so the epoch got no key.

**Cause.** A blocked author's proposal was necessary if its value had `f+1` votes. That assumed one body per value, but a DLEQ proof is valid for any nonce.
Every admitted conflict also became evidence, which is never pruned.

**Fix.**

- Of a blocked author, a member keeps and advertises one proposal per stage, round and value. It refuses the others before any signature or ticket check.
- Evidence has a limit of its own: 4 proofs per offender, violation and kind of message. One limit per offender would let harmless conflicts of votes displace a proof of malice.
- Loading a ceremony skips all but five variants, and deletes the other records in batches. That covers pruned epochs when they are read. The file does not shrink, but its pages are reused.

The other kinds were checked by reading. Votes, confirmations and aborts have no body. A round change replaces the previous one. One valid complaint is kept per dealing,
and no reveal of a blocked author. Its further dealings and reports need a candidate value, so they are bounded by the proposals.

An inventory is therefore bounded by the rounds that honest members request, and is read one page at a time. It still lists the votes of failed rounds:
a member with a lost disk must find its own there, or it would sign a second prevote of round 0.

**Cost.** A member that equivocates in many rounds leaves 4 proofs per kind instead of one per round.

**Tests.** `TestVariantsOfSupportedProposalAreBounded`, `TestBlockedAuthorAddsOneVariantOfSupportedProposal`, `TestEvidenceIsBoundedPerKindAndKeepsProofOfMalice`,
`TestLoadDeletesSurplusVariantsOfFloodedDatabase`.
