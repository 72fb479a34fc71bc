# One hung link keeps the targets of all links released

**Found by** a review (a model).

**How it showed.** By reading: `protect PROJECT:PATH` did not cancel the release of a target while any link of PATH could not be read.

**Cause.** It claimed the targets only after it had read every link that lacks a final indexed target.

**Fix.** It first claims the chains that the indexed targets give, and claims again only if the reads find more. A link that was indexed before
federation version 4 has no target there, and must still be read.

**Tests.** `TestRecordedLinkTargetIsClaimedBeforeLinksAreRead`.
