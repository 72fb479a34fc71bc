# Forms misreport what took effect

**Found by** an independent test of the console (a model).

**How it showed.** Revoking a group's member or removing a tagged file as a manager gave "Forbidden", although the change was made. A double click on Update gave
"0 files added". A directory "included everything" although removed files stayed out. Refusals advised flags.

**Cause.** Every error had one page, warnings were dropped, and the second click cancelled or followed the first.

**Fix.** A change with exceptions has its own page, which lists them. An update outlives its request, and further submissions get its counts. Known flags are
replaced with the controls of the forms.

A refused selection still leaves its new project empty. Deleting that would make the corrected form outdated, since a deletion fences earlier commands.

**Test.** `TestFormsSayWhatTookEffect`, `TestDoubleClickOnUpdateShowsItsCounts`, `TestRefusedLinkAdvisesTheControlsOfItsForm`. `TestStaleRemovalAnswersAtOnce`
shows that a stale removal no longer takes 30 s, which an earlier change had fixed.
