# `project update` did not mirror a target directory whose files the project already had

**Found by** an independent test of recent fixes (a model).

**How it showed.** The project had the only file of `run` when `latest -> run` was added with `--links content`. An update omitted a new file there.

**Cause.** A complete target was not pinned, so it got no rule. The fix of `complete_directory_target_omits_its_links` only followed its links.

**Fix.** `--links content` pins a current directory that has no rule, even if it is complete.

**Test.** `TestSnapshots/complete-directory`.
