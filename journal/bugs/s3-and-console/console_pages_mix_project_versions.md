# The pages of a directory mix two versions of a project

**Found by** an independent test of the console (a model).

**How it showed.** After two renames and `project update` between two pages, one file was skipped and one listed
twice.

**Cause.** `showDirectory` passed no version to the listing.

**Fix.** The Next link carries the version, and a page of another version fails with 409.

**Test.** `TestConsoleAnswers/pages_have_one_version`.
