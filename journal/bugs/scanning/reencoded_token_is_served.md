# A token in UTF-16 or with wrapped lines was served

**Found by.** An independent test of the agent (a model).

**How it showed.** A grantee fetched both files, and logged in with each.

**Cause.** The pattern needed contiguous ASCII, whereas `login` accepts a byte order mark and white space.

**Fix.** The first block is decoded as `login` decodes it, and a token is also matched without its white space. That
match needs 300 characters, since 40 would take any sentence after a mention of the prefix. Files that an earlier
release indexed are inspected again, and serving tests every file, not only private ones.

**Cost.** After the upgrade, the first scan reads the first block of each file that is not on tape.

**Test.** `TestReencodedTokenIsACredential`, `TestCacheOfAnEarlierReleaseLosesItsRootRecordAndIsInspectedAgain`.
