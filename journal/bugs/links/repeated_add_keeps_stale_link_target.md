# A repeated `project add` kept the old version of a link's target

**Found by.** An independent test of sharing (a model).

**Symptom.** After an edit, the same `project add --links content` pinned the new files of the directory beside the old
target of its link.

**Cause.** A target counted as present if the project had any item at its paths.

**Fix.** An addition with `--links content` compares the versions, with the index or with the selected snapshot. A
target that was pinned from another snapshot is refused instead of replaced. The same kind of staleness remained beneath
a removed path: adding `a` again skipped `a/b/c`, which had been added by name after the removal of `a/b`. It now treats
such paths as an update does. Both models of projects had copied the old behaviour, and now require the new.

**Test.** `TestSnapshots/repeated-add`, `TestSnapshots/fixed-files`,
`TestRepeatedAdditionRenewsWhatWasAddedBeneathARemovedPath`.
