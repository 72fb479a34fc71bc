# `protect PROJECT:PATH` checked the wrong file for another owner's absolute link

**Found by** an independent test of recent fixes (a model).

**How it showed.** The root `.../survey` had an unsaved `table` and a saved `survey/table`. A manager's protect of an absolute
link to the first exited 0, and the file was lost with its original.

**Cause.** The client does not know the root, and took only the longest suffix of the text that is an item.

**Fix.** Following every such suffix still missed the root, and failed unrelated files. Now
[the owner's agent resolves the link](foreign_link_to_root_is_not_checked.md).

**Tests.** `TestSnapshots/foreign-root`, `test/reproductions/loss/foreign_absolute_link_checks_other_file.py`.
