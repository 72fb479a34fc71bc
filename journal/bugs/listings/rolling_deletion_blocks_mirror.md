# A rolling buffer blocked every mirror of its collection

**Found by.** An independent test, with the script `rolling_deletion_blocks_mirror.py`.

**Symptom.** A refresh of an unchanged directory exited 4.

**Cause.** Mirrors were refused while any deletion was open, and one always was.

**Fix.** The shard stores the paths of [open deletions](../../decisions/pending-scans.md), and a mirror keeps only those.

**Cost.** One more key for each batch with deletions. With open deletions within its path, a refresh lists up to four times, 1 s apart, and a new mirror
can lack both paths of a renamed file. It still waits if they exceed 1 MiB.

**Test.** `TestMirrorLearnsTheDeletionsOfARunningScanWithinItsPath`, `TestMirrorDeletesAPathOnlyOnceItsAbsenceIsConfirmed`.
