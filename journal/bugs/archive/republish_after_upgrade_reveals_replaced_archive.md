# A republish revealed a version that was replaced under version 4

**Found by.** An independent test, with the script `republish_after_upgrade_reveals_replaced_archive.py`.

**Symptom.** After an upgrade, an unpublish and a deletion, a reader got the replaced version.

**Cause.** Version 4 stored no last hash, and the unpublish deleted the entry.

**Fix.** Before an unpublish, the core has the shard store the missing last hashes, 128 in an entry.

**Cost.** `unpublish` reads the collection's archive records. A replacement that was deleted or unpublished under version 4 has left no record.

**Test.** `TestUnpublishKeepsAnUnrecordedReplacementInEffect`.
