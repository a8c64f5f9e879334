# W5: an objection that no message could end

**Found by** a model that listed loosened tests. The case below came from reading the admission rules for what the narrowed test could hide.

**Symptom.** In version 1, a member requires the accusations of each report that it holds, unless it knows a violation of that report's author. If the others had blocked the author with
violations that this member refuses, they never admitted the report. The member then objected to every value until its own turn as proposer.

**Fix.** The first two reports of a blocked author are admitted, like its first two dealings. So every required entry reaches every honest member, or its holder learns of a conflict.

**Cost.** Two more reports per blocked author.

**Not restored.** The first `TestLoneObjectorDoesNotDefeatHonestProposers` dropped one dealing between honest members forever, which no connection does. An objector cannot tell that
from `f+1` holders, whose dealing G6 puts into the decision, so it must not give up. The inclusion check's two exemptions for version 1 are those that G6 states; the first is [K7](K7-slow-victims.md).

**Test.** `TestOnlyReportOfBlockedAuthorIsAdmitted`.
