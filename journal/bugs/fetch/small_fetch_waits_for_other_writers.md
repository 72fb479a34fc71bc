# A small fetch waited for other programs' writes

**Found by.** The fault campaign at a load average of 400 to 690, where two small fetches blocked for 160 to 185 s. No stack
was kept, so this cause is likely and not proved.

**Cause.** One symbolic link, or 65 files in a batch, made the fetch call `syncfs`, which writes every dirty page of the file system.

**Fix.** [A rule for `syncfs`](../../decisions/output-directory.md#when-to-call-syncfs). A link on ext4 without a journal still needs it.

**Test.** `TestSmallFetchNeverSyncsTheFileSystem`, and the power loss of `test/output` with and without `syncfs`.
