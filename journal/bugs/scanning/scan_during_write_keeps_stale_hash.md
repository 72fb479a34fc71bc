# A scan during one long write call kept the old hash

**Found by.** An independent test of the agent (a model).

**How it showed.** `publish` ran during one slow `pwrite` of 128 MiB. Every later `publish` and `protect` exited 0 with
the old bytes.

**Cause.** Linux sets the ctime when a write begins. The scan trusted its hash although the refused lease showed a
writer, so no later scan read the file.

**Fix.** `File.WaitForWrites` waits for the inode lock of a buffered write, through `SEEK_DATA`, and never trusts the
hash of a file that has a writer. Where there is no lease (another user's file, NFS), it does not trust a file whose
ctime is within a minute of the agent's clock. Hashing every such file a second time was rejected, since it doubles the
first scan of an old collection. A direct or remote write call of over a minute is still missed where there is no lease.
No attribute shows such a write, so `publish --rehash` reads every file, after evicting its cached pages.

**Cost.** Each scan hashes a file that is open for writing. A new file without a lease is hashed again by the next scan.

**Test.** `TestWriteCallThatOverlapsAScanIsFound` stalls a write with userfaultfd;
`TestFileIsHashedAgainAfterItsWriterHasClosedIt`. `TestNetworkFileSystems/rehash` shows the limit and its remedy.
