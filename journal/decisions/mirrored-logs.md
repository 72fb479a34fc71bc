# One package for mirrored logs

The audit log and the S3 version log each created, appended to and synced files on several disks.
`internal/base/mirrorlog` now does so for both. A site may return to 35c7da3, so no byte on disk could change.

## What is shared

One record format and one writer would be simplest, but the stored files rule that out:

| | Audit log | Version log |
|---|---|---|
| Record | Size, CRC32C, message | 32 bytes, found by search |
| After a crash | A new file, so a torn record is always last | The same file, after the torn record |
| Copies | Each is a prefix of the longest | Independent: each disk gets the records that it lacks |
| A failed disk | Left out until the next segment | Tried again at each request |

So the package has two ways to append, over one implementation of durable creation, append and sync, work on all
disks at once, listing and removal. The audit log keeps its batches and rotation, and the version log its search
and cache.

Each took the other's stricter check. A new audit segment now always syncs the entry of its directory, and an
append to the version log fails on a disk where the file was removed during the sync.

## Compatibility

Each log has a scripted history with torn records and a replaced disk. The code of 35c7da3 ran it, the audit log
under a simulated clock, and its files are in `testdata/35c7da3`. One test reads those files. Another runs the
history with the current code and requires equal bytes, which shows that 35c7da3 reads what is written now.

## Cost

`BenchmarkRecordVersion`, three alternating runs on a busy machine. The noise exceeds any difference.

| | 35c7da3 | Shared package |
|---|---|---|
| New record | 2.0, 8.3, 3.3 ms | 1.5, 7.4, 3.8 ms |
| Repeated record | 26, 107, 37 µs | 35, 67, 29 µs |

## Not done

- The audit log calls `ExtendCopies` only when it opens, so replacing both disks in turn under a running core
  loses records. The call is safe beside the writer for closed segments, and belongs after each rotation.
- `ExtendCopies` is wrong for the version log, whose copies are not prefixes. Appending the whole of one copy to
  another would be right, since a repeated record changes no search.
- `RemoveFilesBefore` can enforce a retention period for audit segments, whose names sort by time.
- Damage that enlarges a record's size beyond the end of the file looks like a torn record. Another intact copy is
  still read, but with none the later records are lost without an error. A checksum of the size needs a new format.
