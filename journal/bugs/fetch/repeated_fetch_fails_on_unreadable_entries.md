# A repeated fetch fails on entries that their owner cannot read

**Found by** an independent test (a model). 359f116d has it too.

**Symptom.** Without root, a repeated fetch exited 1 for the files that it had restored with mode 0000 or 0200. A mirror never deleted inside a directory of mode 0000, 0070, 0111, 0300 or 0400.

**Cause.** Only the writing of entries added the owner's bits to a directory. The comparison of a file and the mirror's removal opened them as they were.

**Fix.** A file that is unreadable at the source too gets the owner's read bit for the time of one `open`. A mirror replaces such a file of its own when its attributes change, since a `chmod` would
void the stamp that proves the ownership. The removal adds the owner's bits to the mirrored directories on its path, and restores their modes.

**Cost.** The ctime of such a file changes with each fetch. A kill between the two `chmod` calls leaves it readable by its owner.

**Limit.** `--dry-run` changes no mode, so it still reports that it cannot read such entries. Its only other sources are a `chmod`, which a dry run must not make, and the mirror's
records, which would call an edited file replaceable with exit code 0. `TestMirrorPlanInspectsADirectoryThatItsOwnerCannotRead` is the expected failure.

**Test.** `TestRepeatedFetchVerifiesFilesThatTheirOwnerCannotRead`, `TestMirrorChangesTheModeOfAFileThatItsOwnerCannotRead`, `TestMirrorDeletesInDirectoriesThatTheirOwnerCannotRead`.
