# links-8: two seeds with `auto` grew separate networks

**Found by** `TestLyingThirdCausesNoWrongAddressAndNoFlapping/100`, with 2 of 10 seeds, after an unrelated change. In a cold start, each seed ended with half of the records.

**Cause.** A seed contacted each other seed once. That link could end before either had a record, and then joined nothing.

**Fix.** A seed dials another registered seed until it has that seed's record. The test then passed with 20 of 20 seeds.

**Cost.** A seed that publishes no record is dialed by the other seeds whenever they have no link to it.
