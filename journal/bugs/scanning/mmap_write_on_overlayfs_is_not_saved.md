# On overlayfs, commands missed a second write through a mapping

**Found by.** An independent test of the clients (a model).

**How it showed.** `protect` returned the previous snapshot after the write.

**Cause.** A mapping holds the upper file, so the overlay granted the lease, and the dirty page was not written back.

**Fix.** On overlayfs each hashed file is synced first. On FUSE and other remote types, a granted lease proves nothing,
so the rule for files without a lease applies.

**Cost.** One `fdatasync` for each hashed file on overlayfs.

**Test.** `TestSecondWriteThroughAMappingOnOverlayfsIsFound`.
