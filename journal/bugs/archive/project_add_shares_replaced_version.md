# `project add` shares an archived version that was redacted

**Found by** a tester (a model), with the scripts `project_add_shares_redacted_archived_version.py` and `console_never_shares_directory_with_replaced_archived_file.py`.

**Symptom.** A file was archived, overwritten, indexed and deleted. `find | project add --files-from`, or the addition of its emptied directory, exited 0, and members read the earlier content.
The console refused every directory above such a file as changed since its listing. 359f116d has only the first.

**Cause.** A path without current files is taken from the last snapshot that has it, without a look at its [last hash](deleted_file_reveals_archived_version.md). The owner's totals
have the replaced versions, and the digest that the addition compared with them did not.

**Fix.** That fallback leaves out, with a warning, a version that differs from its path's last hash. A path with nothing else fails, and names `--snapshot`. The digest has the replaced versions.

**Cost.** One seek for each file of such an addition. Only a path that has had an archive has a last hash, so the saved version of another file is shared as before.

**Tests.** `TestAdditionSharesAReplacedVersionOnlyFromANamedSnapshot` and `TestConsoleSharesADirectoryWithoutItsReplacedArchivedFile` fail without the fix. Both scripts hold.
