# The console offers links that always fail

**Found by** an independent test of the console (a model).

**How it showed.** Readers got Activity, Snapshots and Show deleted files. Hide deleted files failed in a deleted directory, and Save in an unpublished collection. A collection's
manager had no Save form. Back after a refused project name lost the selection.

**Cause.** Pages knew only the owner, and the selection was the answer to a POST.

**Fix.** Pages read the viewer's grants. The session keeps its last selection, and the POST redirects to it.

**Cost.** One more linearizable read for a page of another owner's collection, and up to 8 MiB for each session.

**Test.** `TestPagesOfferOnlyWhatTheViewerCanUse`. `TestConsoleByKeyboardOnAPhone` goes back in Chromium and Firefox.
