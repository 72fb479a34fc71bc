# A project's protect that is refused for its region cancels a release

**Found by** an independent test of the fixes of protect (a model).

**How it showed.** `protect PROJECT: --region east` of a released file in north exited 6, and the copy was kept.

**Cause.** Since 47d668d `saveProject` runs `claimListedFiles` before the check of the region.

**Fix.** Before it cancels a collection's first release, the agent checks the requested region against the collection and
the rules of the project's files. The check changes nothing. Beginning the narrowing there was dismissed by reading: its
compaction can stall, and the releases of later collections would then stay pending. A protect that fails later still
[cancels releases](../projects-and-snapshots/failed_protect_keeps_its_claims.md).

**Cost.** With `--region` and a released file, one more listing and one read for each batch of paths.

**Test.** `TestFailedProtectCancelsReleasesAndSetsNoRetention`, and
`test/reproductions/other/refused_region_cancels_release.py`.
