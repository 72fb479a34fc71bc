# A link no longer keeps its target after the target's directory was a file

**Found by** an independent test of recent fixes (a model), with random sequences of commands.

**How it showed.** `table` led to `run/table`. Another link pinned `run` as a file, and later as a directory again. The removal of that
link took `run/table` along.

**Cause.** Pinning the file erased the chains that led beneath it, so that they would not keep it as a parent directory. A link that
was added meanwhile got no chain.

**Fix.** Such chains stay recorded, with the event `FILE` that [named paths](target_above_former_named_path_never_leaves.md) already
use: they keep nothing until a directory replaces the file. The agent also reports where a chain beneath a file would end.

**Tests.** `TestSnapshots/beneath-file`, `test/reproductions/other/link_loses_target_whose_parent_was_a_file.py`.
