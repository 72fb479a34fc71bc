# A link that cannot be read keeps `protect PROJECT:PATH` from cancelling releases

**Found by** a review of [an earlier fix](project_path_protect_skips_link_targets.md) (a model), and then reproduced.

**How it showed.** The agent had lost its stat cache, and the directory of a pinned link was a hung mount. After
`unprotect`, `protect PROJECT:PATH` exited 4, and the released copy of a regular file in PATH was deleted.

**Cause.** The agent followed the links of PATH before it cancelled any release.

**Fix.** It first cancels the releases within PATH, then follows the links, and then cancels those of the targets that it
has found, also after an error.

**Cost.** One more listing of PATH if it has links. A target stayed released while the link to it could not be read, until [a later fix](hung_link_keeps_recorded_target_released.md). A
`--region` that only a target's rule refuses now cancels the releases within PATH.

**Tests.** `TestProjectPathIsClaimedBeforeItsLinksAreRead`,
`test/reproductions/loss/hung_link_keeps_protect_from_cancelling_release.py`.
