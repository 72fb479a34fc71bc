# A call that hangs on a disk keeps its stripe's lock

**Found by** a review of the code (a model).

**How it showed.** In a test whose file system blocks one disk, a correction kept its stripe's lock after the store had
failed that disk. The stripe could then not be rebuilt at that store.

**Cause.** The store abandons the operation, but its goroutine releases the lock only when the call returns.

**Fix.** A repair or a correction first reads the stripe's header on every disk. Those reads are now abandoned one by one,
so an operation that starts in the 30 s before a hung disk is noticed releases the lock.

**Still open.** A deletion, an upload, or a rebuild during which the disk starts to hang keeps the lock. Releasing it would
let the blocked call remove or replace a file that a later holder has written. Fencing each holder's calls was not tried.
The group stays readable, and moves to another site after the grace period. A restart of the store releases the lock.

**Test.** `TestHungDiskStopsNeitherDeletionsNorCorrections`. Its last assertion is the expected failure.
