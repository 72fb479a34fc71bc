# An excluded file is shared if it is replaced while it is open

**Found by** a review of the assumptions about file systems (a model).

**How it showed.** On bindfs, a program held an excluded file open while it was replaced. A project's member fetched its content.

**Cause.** NFS, FUSE, AFS and SMB clients rename such a file until it is closed, and no exclusion matched the new name.

**Fix.** `names.IsUnlinkedFile` has those name forms. Scans skip them and delete their entries, the agent does not serve one that
a project pinned through an earlier release, and `project add` does not pin one from the last snapshot.

**Not chosen.** Following the inode fails for a file that the scan never examined. SMB1's `cifsXXXX` is also an ordinary name,
such as `cifs2024`, so it [fails by name](smb1_shares_replaced_open_file.md) instead.

**Not covered.** A copy that an earlier release saved stays readable until `unprotect`. Only FUSE was run.

**Tests.** `TestFileThatWasUnlinkedWhileOpenIsNotIndexed`, `TestUnlinkedFileThatAnEarlierAgentIndexedIsNotServed`.
