# On Windows, a fetch cannot replace a read-only file

**Found by** reading Go's `Renameat` (a model), which omits `FILE_RENAME_IGNORE_READONLY_ATTRIBUTE`. Neither the failure nor the fix was run on Windows.

**Symptom.** `--mirror` and `--overwrite` should fail on every run for a changed file of mode 0444.

**Fix.** After such a refusal, the fetch clears the attribute and renames again. It restores the attribute if that fails.

**Test.** `TestReadOnlyFileIsWritableOnlyDuringItsReplacement`, with a rename that follows the rule of Windows.
