# Each absent file on a replaced mount probes every record

**Found by** a review of the code (a model). Only a package test shows it; it was not run at scale.

**Cause.** Only a lookup of every recorded file proves that a mount has none of them. Each failed read and each dangling
link repeated that, so a fetch or a protect took time quadratic in the number of files.

**Fix.** Reads and links share one probe, and remember a negative result for that mount's identity. Scans still probe,
and so notice files that have returned.

**Test.** `TestManyDeletedFilesAreNoMissingMountWhileALaterOneRemains`.
