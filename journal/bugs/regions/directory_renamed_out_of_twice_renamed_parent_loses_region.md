# A directory that leaves a twice-renamed parent loses its region

**Found by** a tester (a model), as a gap of [an earlier fix](directory_renamed_beneath_renamed_parent_loses_region.md).

**Trigger.** `run/patients` is restricted. Between two scans: `mv staging run; mv run old; mv old/patients done/1`.

**Cause.** The tracker had the parent's visit of `run`, but asked only whether the source `old/patients` is tracked.

**Fix.** The source of a rename also gets the paths that it had while its followed ancestors were at tracked paths.

**Cost.** A directory that enters `old` under that name and leaves it again within the same 3 s is restricted too.

**Test.** `TestDirectoryRenamedOutOfAFollowedParentHasVisitedItsPaths`, which failed before the fix, and the tester's script.
