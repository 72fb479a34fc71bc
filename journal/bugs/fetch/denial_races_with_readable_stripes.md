# The denial of a moved stripe raced with the file's other stripes

**Found by.** `TestReadFollowsMoreMovesThanItRetriesADenial`, in about one run of five on a loaded machine.

**Symptom.** A readable file failed with "access revoked" while its blob was being moved.

**Cause.** A denial stops every read of its file. If it came before the blocks of the readable stripes in three passes in
a row, the job counted no progress and gave up.

**Fix.** A denied task records its error only after the earlier tasks of its plan have ended.

**Test.** That one, 60 times.
