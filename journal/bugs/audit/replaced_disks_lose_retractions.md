# After both metadata disks are replaced, the audit lists refused reads

**Found by** an independent test (a model): `audit_lists_refused_read_after_metadata_disks_are_replaced.py`.

**How it showed.** A read that a cut-off core had refused appeared as a fetch, once the site's disks had been replaced in turn.

**Cause.** A replaced disk received the segments, but not `audit-retractions/`.

**Fix.** Each disk gets the lines that only the other has, before the segments. A list that no disk can read makes `audit` exit 4; it was ignored.

**Test.** `TestRetractionSurvivesTheReplacementOfBothDisks`.
