# A lagging core permitted a grantee the keys of a released archive

**Found by.** An independent reading of `Authorize`.

**Symptom.** After `unprotect --archived` had returned, a core whose `durability` replica lagged still gave the collection's
reader the keys and fragments of that version. It did the same for a reader with snapshots after a copy's deletion.

**Cause.** Only a refusal confirmed that group. That suffices for a project, whose entitlement is in `access` and its items. A
collection's reader is entitled by the archive records and the copies.

**Fix.** For a grantee's keys and fragments, the core confirms `durability` in the same round trip as `access` and the shard.

**Test.** `TestLaggingDurabilityGroupDoesNotProlongACollectionReadersAccess`.
