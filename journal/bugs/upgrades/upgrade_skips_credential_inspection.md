# Files that cbb6760 indexed are never inspected again, so a token stays indexed and fails `protect`

**Found by** an independent test of scans, fetches and stores (a model).

**Trigger.** plain use. cbb6760 indexed a token in UTF-16, and all nodes are upgraded.

**Expected.** as journal/reencoded_token_is_served.md says, the file is inspected again, named, and removed from the
index.

**Got.** `publish` exits 0 without a warning, and the token stays indexed. `protect` exits 3, "holds a fedstore
credential". The agent does not serve it.

**Runs.** 2 of 2; 1 control passed.

**Cause.** The scan rejected the uninspected record, and then reused its copy in the inode index of cbb6760.

**Fix.** Only an inspected inode entry is reused. That alone would hash every file with a ctime of whole seconds
again, and recall it from tape, as for a record of 35c7da3. Records of cbb6760 are therefore told apart, and keep
their hash.

**Cost.** A file that is renamed between the last scan of cbb6760 and its first inspection is hashed again.

**Test.** `TestPartlyInspectedRecordIsInspectedDespiteItsInodeEntry`,
`TestPartlyInspectedRecordKeepsItsHashWithACoarseCtime` and
`test/reproductions/other/upgrade_skips_credential_inspection.py`.
