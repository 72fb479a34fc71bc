# A dangling link keeps a file shared that is above its target

**Found by** a search for siblings of [link_loses_target_whose_parent_was_a_file](link_loses_target_whose_parent_was_a_file.md) (a model).

**How it showed.** A link pinned the file `run`. A link to `run/table` was added later. After the removal of the first link, a member
still read `run`.

**Cause.** A target that leaves keeps the ends of other chains with their ancestors. Only the pinning of a file or link looked for chains
beneath it; the recording of a chain did not look for a file above it.

**Fix.** It does now: a file gets the event `FILE`, and a link ends the chain.

**Tests.** `TestSnapshots/beneath-file`, `test/reproductions/access/dangling_link_keeps_file_above_its_target.py`.
