# A disk that is absent for 3 s makes an intact copy "lost", and stops its repair

**Found by** an independent test of stores and repair (a model).

**Trigger.** rare fault. The collection is unpublished. Two sites are destroyed. A third site loses one disk, and a
second disk is absent for 3 s as the local repair starts, then returns intact. Both sites are declared lost.

**Expected.** k groups are readable, so the stripe is decoded back to full margin.

**Got.** `status` counts it as unreadable, `fsck` says the copy "is lost", and no repair happens in 60 s. Yet
`fetch` restores it byte-exact.

**Runs.** 2 of 2; 1 of 1 control passed.

**Cause.** internal/server/store/group_reader.go:81 counts an unattached disk as damage, and
repair_execute.go:111 reports it. The disk's return does not clear `Damaged`, and internal/state/repair/pass.go:196
never decodes at a negative margin. Inferred from the code.

**Same mistake elsewhere.** pass.go:196 also applies when the owner's site is lost, and to failed disks that are
still readable (inferred).

**Fix.** Two absent disks are no longer reported as damage, because the core already knows of them and forgets that
when they return. One absent disk beside one corrupt cell must still be reported, or nothing would repair it. For
that case, the reconciliation after a disk's return verifies the disk's groups that are marked as damaged, and
adopts each readable one in place, which ends the mark without a new log command.

**Test.** `TestAbsentDisksAreNotReportedAsDamage` or `TestReturningDiskEndsTheDamageThatItsAbsenceCaused`, which
fails without the fix, and `test/reproductions/wrong/brief_disk_absence_marks_copy_lost.py`.

**Regression test.** `TestBriefDiskAbsenceLosesNoCopy` in `test/regressions`.
