# One hung metadata disk blocks reads at its site

**Found by** an independent test of the documented limits (a model).

**Symptom.** With a FUSE mount that never answers over one metadata disk, `cat` exited with code 4 after 60 s.

**Cause.** `mirrorlog.Writer.DropDeletedCopies` called `os.Stat` without `diskguard`, under the mutex that every
append to the audit log needs.

**Fix.** The call is guarded, and the copy on a hung disk is dropped. Reads wait about 5 s once.

**Tests.** `TestDropDeletedCopiesDoesNotAccessAHungDisk`,
`test/reproductions/hang/hung_metadata_disk_blocks_every_read.py`.
