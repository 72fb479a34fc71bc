# A disk that is absent for 3 s makes an intact copy "lost", and stops its repair

**Found by** an independent test of stores and repair (a model).

**Trigger.** rare fault. The collection is unpublished. Two sites are destroyed. A third site loses one disk, and a
second disk is absent for 3 s as the local repair starts, then returns intact. Both sites are declared lost.

**Expected.** k groups are readable, so the stripe is decoded back to full margin.

**Got.** `status` counts it as unreadable, `fsck` says the copy "is lost", and no repair happens in 60 s. Yet
`fetch` restores it byte-exact.

**Runs.** 2 of 2; 1 of 1 control passed.

**Probable cause.** internal/server/store/group_reader.go:81 counts an unattached disk as damage, and
repair_execute.go:111 reports it. The disk's return does not clear `Damaged`, and internal/state/repair/pass.go:196
never decodes at a negative margin. Inferred from the code.

**Same mistake elsewhere.** pass.go:196 also applies when the owner's site is lost, and to failed disks that are
still readable (inferred).

**Status: open.** No fix has been tried yet. Suggested: report damage only for `isDamage` errors; let the store
verify and clear it; attempt decoding at a negative margin.

**Test.** `test/reproductions/wrong/brief_disk_absence_marks_copy_lost.py`, an expected failure.
