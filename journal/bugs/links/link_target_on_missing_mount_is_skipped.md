# `protect` exited 0 without the link targets on a missing mount

**Found by.** An independent test of the agent (a model).

**How it showed.** The link counted as dangling, and `cat` of the target exited 5.

**Cause.** The resolver and the reader took ENOENT for absence without consulting the recorded mounts.

**Fix.** Both ask `scan.IsOnMissingMount`. Such a target fails and is recorded as missing, and its read is unavailable.

**Cost.** A few system calls for each dangling link and each read of an absent file.

**Test.** `TestLinkTargetOnAMissingMountFailsTheScan`, `TestFileOnAMissingMountIsUnavailable`.
