# An update drops a deleted file that was added by name

**Found by** an independent test, with the script `update_drops_deleted_file_added_by_name.py`.

**Symptom.** A file is added by name after its directory, protected and deleted. `project update` drops it, although the latest addition decides.

**Cause.** A current file in a mirrored directory got no rule of its own. Commit e5e5a882 changed the manual to match.

**Fix.** A file that a request names always gets its rule. The target of a link still follows its directory. Both models now require this; that of the whole system had accepted either result.

**Cost.** One stored rule for each such file. A file that an earlier release added keeps following its directory until it is named again.

**Test.** `TestUpdateKeepsAFileThatWasNamedAfterItsDirectory`.
