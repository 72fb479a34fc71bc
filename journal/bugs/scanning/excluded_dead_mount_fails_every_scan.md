# An excluded path whose stat failed still failed every scan

**Found by.** An independent test of the agent (a model).

**How it showed.** After `--exclude /remote` of a FUSE mount without a server, `publish` and `protect` exited 1.

**Cause.** The scan handled the error of the stat before it tested the filter.

**Fix.** A path that is excluded whatever its type gets no stat. After a failed stat, a pattern for directories is
tested with the recorded type.

**Cost.** None.

**Test.** `TestExcludedPathWhoseStatFailsLeavesTheIndex`.
