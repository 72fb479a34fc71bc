# `archive` of a link to a directory exited 0

**Found by.** An independent test of archives.

**Symptom.** `archive lab:current/ && rm -r /data/lab/current/` deleted the files behind the link `current`. None was held,
and those outside the collection had no copy.

**Cause.** The path named only the link, whereas the same path with a trailing slash names the directory in the file system.

**Fix.** The last scan fails for a path that is itself a link to a directory. Links beneath the path are archived as before,
since `rm -r` does not follow them.

**Test.** `TestArchiveRefusesALinkToADirectoryAsItsPath`.
