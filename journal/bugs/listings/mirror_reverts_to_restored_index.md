# A mirror reverted to a restored index

Found by an independent test, `mirror_reverts_to_restored_index.py`. After `core restore`, a refresh deleted newer files and
replaced edited ones by earlier versions, and exited 0.

**Cause.** The restored index counted as current.

**Fix.** A restore [records a pending scan](../../decisions/pending-scans.md) for each collection. Mirrors and S3 listings fail
until it has ended.

**Cost.** They stay unavailable while the collection has no agent. `ls`, `fetch` and S3 downloads work.

**Test.** `TestRestoredIndexAwaitsAScan`.
