# A second restore loses a file whose compacted stripe has a group at a later site

**Found by** an independent test of recent fixes (a model).

**How it showed.** A collection had been narrowed from valley to north. After the backup, a site joined both, and a
compaction put a group there. The first restore recovered the file; after a second one, `cat` exited 4.

**Cause.** After the first restore no directory has that site, so the second gave it only the stripe's region. It then
seemed to be outside valley, was excluded from north, and the stripe was dropped as illegal.

**Fix.** The site also gets the regions without which it could not have taken that stripe. Giving it every region that
contains north was rejected, because that can claim a containment that is false. So until it is admitted again, it can
make another collection's narrowing exit 6, like a site that has joined only those regions (from reading).

**Tests.** `TestRestoreRecoversATargetInAnInnerRegionAtAnUnknownSite`, and the script of this name in
`test/reproductions/loss`.
