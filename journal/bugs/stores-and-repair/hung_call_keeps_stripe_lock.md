# A call that hangs on a disk keeps its stripe's lock

**Found by** a review of the code (a model).

**How it showed.** In a test whose file system blocks one disk, a correction kept its stripe's lock after the store had
failed that disk. The stripe could then not be rebuilt at that store.

**Cause.** The store abandons the operation, but its goroutine releases the lock only when the call returns.

**First fix.** A repair or a correction first reads the stripe's header on every disk. Those reads are now abandoned one by one,
so an operation that starts in the 30 s before a hung disk is noticed releases the lock.

**Fix.** A deletion, an upload, or a rebuild during which the disk started to hang still kept the lock. Releasing it is not
enough, because the blocked holder would later remove a file that its successor has written. The successor now revokes
the lock after 2 s if a disk hangs, and otherwise after 30 s. Each creation, renaming and removal, and the acknowledgement,
first checks that the lock is held. A call that has already started keeps its disk failed until it returns.

Abandoning each system call instead would have needed a goroutine and a private buffer for each read and write.

**Tests.** `TestHungDiskStopsNeitherDeletionsNorCorrections`, `TestGroupIsWrittenWhileAnEarlierUploadHangs`,
`TestDiskIsUnusableUntilARevokedRemovalReturns`, and `test/reproductions/hang/hung_call_keeps_stripe_lock.py`.
