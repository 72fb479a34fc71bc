# An undo archived a file again without its directories

**Found by.** An independent test of archives.

**Symptom.** Two files of one directory were released at different times. After the deletion of the first and an undo for
the second, a fetch gave the directory mode 0755 instead of 0700.

**Cause.** A deletion removed the records of the ancestors that had no record beneath them, and a released copy has none.

**Fix.** They stay until the last copy beneath them is deleted.

**Test.** `TestUndoKeepsTheDirectoriesOfAFileWhoseSiblingHasBeenDeleted`.
