# Later versions of a linked file are stored outside the path's confirmed region

**Found by** an independent test of recorded histories (a model).

**Trigger.** plain use. In a git-annex layout, `patients/scan` links to `../.git/annex/objects/first`. `protect
survey:patients --region north` exits 0 and keeps the target in north. The file gets a new version, so the link
names a new object. `protect survey:patients` runs without the flag.

**Expected.** the region "applies to later versions and new files too, without the flag", or a refusal.

**Got.** exit code 0, no warning, and the new content has fragments at all four sites outside north.

**Runs.** 2 of 2; 1 of 1 control passed.

**Cause.** Targets got a rule only from the `--region` flag, and only if they were outside the protected path.

**Fix.** After its scan and before any upload, a protect resolves the region of each link, and begins a rule for each
target that is not yet as narrow. It does so in batches, which also ends an undocumented limit of 256 targets. A
protect of only the object directory scans no link; the next protect of the link moves that content.

**Cost.** In a collection with rules, each link costs a lookup of its region, and a restricted one is resolved twice.

**Test.** `TestRegions//link_targets_follow_the_rules_of_their_links`, and the script of this name in
`test/reproductions`.
