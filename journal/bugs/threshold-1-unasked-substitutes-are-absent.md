# threshold-1: healthy substitutes are listed as absent (open)

- **Found by:** `TestSearch` with threshold dealers, at 19 members.
- **Symptom:** Six honest members were `absent`. Five of them had never been asked to deal. Every member got its share, and the key came 2.7 s after the floor.
- **Cause:** `absent` has every member that ranks above the last agreed dealer and is no agreed dealer. Malicious primary dealers signed two dealings each, and a low-ranked accomplice
  dealt unasked. After a failed view, a value may replace a dealer with two dealings. The proposer used the accomplice's dealing before enough substitutes had dealt.
- **Effect:** Only that list. G6 holds, a healthy primary dealer is never listed, and `chainstate` credits `qualified` alone. The evidence names the dealer with two dealings.
- **Fix:** None yet. A malicious proposer can choose that value too, and voters that refused it would change a voting rule of version 3. A certificate cannot show which substitutes were asked.
  Listing only primary dealers would be true and needs no new version, but it would hide a stopped substitute from its operator.
- **Test:** `TestSubstituteThatWasNeverAskedIsNotAbsent`, an expected failure.
