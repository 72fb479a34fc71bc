# A manager emptied the owner's tag

**Found by.** An independent test of the list of promises (a model).

**Symptom.** A manager who owned neither the project nor the collection ran `project remove --tag v1`. The tag lost the
files permanently, and their holds ended. A plain `project remove` did the same to every tag.

**Cause.** `removeItems` restricted other users only for a frozen project.

**Fix.** From federation version 3 on, only the owner of the collection or of the project, who could delete the tag
anyway, withdraws from a tag. A manager's `--tag` is refused. A manager's plain removal changes the current version, and
exits 3 naming the tags that still serve the files, because exit code 0 would claim a revocation that is incomplete.

**Test.** `TestManagerRemovesOtherOwnersFilesOnlyFromTheCurrentVersion`.
