# An `unprotect` within an empty pinned directory fails the project's protect

**Found by** an independent test of the core (a model).

**How it showed.** A project had the empty directory `tmp`. During its protect, `unprotect` released `tmp/scratch`, which was
not in the project, and the protect exited 1.

**Cause.** Each item was checked against the releases of its whole subtree.

**Fix.** An item is checked only against releases of its own path or an ancestor.

**Tests.** `TestReleaseWithinAPinnedDirectoryDoesNotOvertakeAProject`,
`test/reproductions/other/empty_directory_makes_unprotect_fail_project_protect.py`.
