# A corrected mtime hides an edit during the hash of an existing file

**Found by** an independent test (a model), by reading.

**Cause.** A fetch hashed the file, and then set its indexed mtime. A mirror recorded the result as unmodified, and could later replace it.

**Fix.** The attributes are read again before they are set. **Test.** `TestWriteDuringTheHashOfAnExistingFileIsNotHidden`.
