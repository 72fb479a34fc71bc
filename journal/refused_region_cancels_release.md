# A project's protect that is refused for its region cancels a release

**Found by** an independent test of the fixes of protect (a model).

**How it showed.** `protect PROJECT: --region east` of a released file in north exited 6, and the copy was kept.

**Cause, from reading.** Since 47d668d `saveProject` runs `claimListedFiles` before the check of the region.

**Status: open.** It is a regression from 8986a49. No fix has been tried yet.

**Test.** `test/reproductions/other/refused_region_cancels_release.py`, an expected failure.
