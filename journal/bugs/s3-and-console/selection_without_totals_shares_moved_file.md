# A selection shares a moved file if its listing lacked totals

**Found by** an independent test of the console (a model).

**How it showed.** A file with an old mtime arrived in a selected directory whose totals had been late, and was shared.

**Cause.** The form had no digest for that directory.

**Fix.** The page of the selection counts such directories, shows the counts, and binds its forms to them. A file that arrives before that page is in those counts.

**Cost.** That page waits for the count, and asks for another try after 8 s.

**Test.** `TestSelectionIsBoundToTotalsThatItsListingLacked`.
