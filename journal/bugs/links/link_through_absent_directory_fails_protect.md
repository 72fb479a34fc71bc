# A dangling link `ROOT/absent/../table` fails another user's protect

**Found by** an independent test of recent fixes (a model).

**How it showed.** A manager's `protect PROJECT:PATH` exited 3 for the unsaved `table`, to which the link does not lead.

**Cause.** A pinned chain takes every path that is no pinned link for a directory.

**Failed attempt.** The client ignored a chain that leaves, with `..`, a directory that the project lacks. The script then held. But
if the directory existed at the addition and was deleted later, the protect exited 0 too, with the link's target unsaved.

**Fix.** A pinned link is now [resolved in its project](../../decisions/links-in-saving.md). Both histories leave the same items, and in a fetched
copy of either the link dangles. So it needs no file, whatever the origin once had.

**Test.** `TestRegions//another_owner's_link_through_an_absent_directory_needs_no_file`.
