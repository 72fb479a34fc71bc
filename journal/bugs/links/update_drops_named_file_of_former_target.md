# An update drops a named file of a former directory target

**Found by** an independent test of the fixes of links (a model).

**How it showed.** A file of a directory target was removed and added by name. After the link had left, an update dropped the
file with its original.

**Cause.** To override the removal, the file got the rule `MIRRORED` of its directory, and kept it.

**Fix.** In a directory that the project has only for links, it gets the rule `NAMED`.

**Tests.** `TestSnapshots/unlinked-named`, and `test/reproductions/wrong/update_drops_named_file_of_former_target.py`.
