# A selection shares a moved file if its listing lacked totals

**Found by** an independent test of the console (a model).

**How it showed.** A file with an old mtime arrived in a selected directory whose totals had been late, and was shared.

**Cause.** The form had no digest for that directory.

**Fix.** The page of the selection counts such directories, shows the counts, and binds its forms to them. A file that arrives before that page is in those counts.

**Cost.** That page waits for the count, and asks for another try after 8 s.

**Test.** `TestSelectionIsBoundToTotalsThatItsListingLacked`.

**Regression.** The count also bound a selection that came from no listing, so it refused a file that was written, but not yet indexed, before that page. The script of
`repeated_add_form_overrides_later_addition` showed it. Only a form with the field `shown`, which every listing sends, is now counted.
