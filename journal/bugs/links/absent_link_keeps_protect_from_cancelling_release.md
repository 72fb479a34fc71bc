# A restricted link without its original keeps `protect PROJECT:` from cancelling releases

**Found by** an independent test of the last fixes (a model).

**Trigger.** plain use. A saved project has a link in a path with a narrower region. The published directory is
empty or unmounted, and `unprotect survey:` has released the copies. The owner runs `protect PROJECT:` twice.

**Expected.** exit code 0, and the copies stay, as with cbb6760. No upload is needed.

**Got.** exit code 5 for the link and the unrestricted file ("it may be the target of symbolic link"). The file's
only copy is deleted after the retention period. The message does not name `unprotect --undo`.

**Runs.** 2 of 2; 1 control (a link outside the region) and 1 run of cbb6760 passed.

**Cause.** `bindProjectLinks` and `refusePossibleTargets` took `!entry.Durable` for "never saved", but it is also true
of a released copy. `omitRefusedFiles` then dropped the files before their copies were reused.

**Fix.** Both use `hasCopy`, which counts a released copy that is not lost.

**Same mistake elsewhere.** A link's target that cannot take the link's region was dropped too, and stayed released. It
still fails, but its copy is now pinned. The pin is `PIN_KIND_DEGRADED`, because its redundancy has not been checked.

**Cost.** None in speed or format.

**Tests.** `TestRegions//a_project_cancels_releases_without_the_originals`,
`TestRegions//a_project_cancels_the_release_of_a_refused_link_target`,
`test/reproductions/loss/absent_link_keeps_protect_from_cancelling_release.py`.
