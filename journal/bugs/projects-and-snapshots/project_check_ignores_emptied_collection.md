# `project check` passes a download that has a removed collection

**Found by** an independent test of the clients (a model). cbb6760 has it too.

**How it showed.** After `project remove` of a whole collection, a repeated fetch named no leftover, and `project check`
exited 0 although the download still had those files (P50, P81).

**Cause.** Both took the project's top-level directories from the listing, which omits a collection without items. Other
top-level entries are the user's own.

**Fix.** Both also use the project's list of collections. A fetch looks it up only if the output directory has an unlisted entry.

**Tests.** `TestExactCheckCoversACollectionWithoutItems`, `TestDirectoryOfACollectionWithoutItemsIsALeftover`, and the script
`project_check_ignores_emptied_collection`.

**Regression test.** `testCheckCoversEmptiedCollection` in `test/regressions`.
