# Two disks that were discarded at different times yield the site's authority

**Found by** an independent test of the list of promises (a model).

**How it showed.** Two fragment disks were replaced, one after the other, at new mount points. `site create-admin` made
a working profile from only the two old disks.

**Cause.** The sealing key was replaced only when a working directory lacked a share, and a directory that has vanished
is not working.

**Fix.** The state file `sealing` records the key's ID and its number of shares, and any difference replaces the key. A
gateway without that file replaces its key once. Replacing it at every start was rejected, because commands that read
the same files would often race with it. Since a failed read now causes a replacement, `Seal` also stops when a file is
unreadable on every disk; before, it erased the shares that the file needed.

**Test.** `TestDisksUnmountedAtDifferentTimesDoNotCombine` and `TestSharesOfAnUnreadableFileAreKept`.
