# Find and Jump miss names that exist

**Found by** an independent test of the console (a model).

**How it showed.** `what?`, `star*x`, a non-empty directory and "café" for its decomposed spelling gave "0 files found". Jump needed the exact case.

**Cause.** A text with a wildcard was only a pattern, bytes were compared, and a recursive listing has no entries for non-empty directories.

**Fix.** A text matches literally or as a pattern, after NFC. So does the pattern of `--name`. The console derives directories from the paths.
Jump tries each character's cases in at most 64 listings.

**Cost.** The core's prefilter gets only characters with one spelling, so a search for Hangul or only accented letters transfers the whole listing.

**Test.** `TestFindAndJumpMatchNamesAsTheyAreTyped`.

**Regression.** A tester (a model) found that the first fix missed an exact name with U+FA10: NFC replaced that character before the prefilter's text was chosen.
Such characters now end the text. `TestEveryMatchHasTheLiteralTextOfItsPattern` has the case. A pattern with the replacement still misses the name that has U+FA10.
