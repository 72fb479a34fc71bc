# Later versions of a linked file are stored outside the path's confirmed region

**Found by** an independent test of recorded histories (a model).

**Trigger.** plain use. In a git-annex layout, `patients/scan` links to `../.git/annex/objects/first`. `protect
survey:patients --region north` exits 0 and keeps the target in north. The file gets a new version, so the link
names a new object. `protect survey:patients` runs without the flag.

**Expected.** the region "applies to later versions and new files too, without the flag", or a refusal.

**Got.** exit code 0, no warning, and the new content has fragments at all four sites outside north.

**Runs.** 2 of 2; 1 of 1 control passed.

**Probable cause.** internal/server/agent/protect_snapshot.go:235 (`narrowLinkTargets`) gives targets a rule only if
the request has a region; it ignores the confirmed rule above the link. Inferred from the code, which predicted the
result. The object's own path is outside `patients`, but the same command saves it as that file's content.

**Same mistake elsewhere.** `protect survey:` scans the object directory directly, so no link is considered (not
run).

**Status: open.** No fix has been tried yet. Suggested: give a link's target the region of the rules above the link.

**Test.** `test/reproductions/placement/region_does_not_bind_later_link_target.py`, an expected failure.
