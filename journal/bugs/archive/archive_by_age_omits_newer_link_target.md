# `archive --older-than` held no newer target of an old link

**Found by.** An independent test, with the script `archive_by_age_omits_newer_link_target.py`.

**Symptom.** A prune could delete the content of an archived link.

**Cause.** The age selected targets too, and targets within PATH were not reported.

**Fix.** The age selects only links. Their targets are held, inside and outside PATH.

**Cost.** An archive by age of a whole collection resolves its links.

**Test.** `TestArchiveByAgeHoldsTheNewTargetOfAnOldLink`.
