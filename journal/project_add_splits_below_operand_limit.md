# `project add` of 6,001 operands says "nothing was changed" and shares 5,243 files

**Found by** an independent test of size and load (a model).

**Trigger.** plain use. `project add --files-from` with under 8,192 operands whose paths exceed 1 MiB together: here
6,001 paths of 200 bytes.

**Expected.** "Each 8,192 operands take effect together."

**Got.** with a refused link last, it exits 1 with "nothing was changed", but the project has 5,243 of the files.
With a valid link first and its target last, it falsely says that the target is not in the project, and adds only
the last 757 files.

**Runs.** 2 of 2; 1 control passed.

**Probable cause.** client/itemchange.go:40 also splits at `maxRequestPathSize` (client/items.go:17), which no
document states. A refusal is no `err`, so line 38 continues with later requests. Confirmed: 5,243 × 200 bytes is 1
MiB.

**Same mistake elsewhere.** `RemoveFiles` uses `sendPaths` too. Over 8,192 operands, "nothing was changed" is
equally false (inferred).

**Status: open.** No fix has been tried yet. Suggested: raise the byte bound towards the 16 MiB message limit, and
refuse or stage a larger list. Stop at a refusal, and say how many operands took effect.

**Test.** `test/reproductions/wrong/project_add_splits_below_operand_limit.py`, an expected failure.
