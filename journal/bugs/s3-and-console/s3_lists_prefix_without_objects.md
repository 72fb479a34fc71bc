# An S3 listing has a common prefix without objects

**Found by** an independent test of the clients (a model).

**How it showed.** With the delimiter `/`, a directory that holds only symbolic links is a common prefix, whose own listing is empty.

**Cause.** The gateway lists one level of the index, which does not say whether a regular file is beneath a directory.

**Failed attempt.** The gateway listed each directory up to its first regular file, and the script held. In three requests each on a loaded
machine, a page of 990 directories then took 391 to 476 ms instead of 23 to 41 ms, and one directory of 100,000 links 195 to 202 ms instead
of 17 to 19 ms. That time grows with the links beneath the page, without a bound. The inner listings were not even linearizable, so after
a failover they could omit a directory that has files.

**Fix.** The core does that within the listing's own join (`ListRequest.omits_fileless_directories`). It learns of a directory from the first path beneath it, so it only continues
until that path is a regular file. A page ends after 65,536 omitted paths, as that of a search does.

**Cost.** No further request or seek for a directory that begins with a file. Otherwise one step for each link or empty directory before the first file; that was not timed. A core of 359f116d ignores the field.

**Tests.** `TestFilelessDirectoriesAreOmittedAcrossPages`, and `TestS3OmitsAPrefixWithoutObjects`, which asserted the extra prefix before the fix.
