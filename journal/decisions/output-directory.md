# The output directory

35c7da3 could exit 0 with another process's partial file, with bytes that only the page cache had, with
files of two project versions, and with two names merged into one. `test/output` fails on that release in
each case.

Figures are from a shared 32-core VM with a load average of 45 to 270, five sites with unshaped links, and a
new ext4 file system on a loop device for each run. Runs alternate. Wall times vary by a factor of two.

## Syncing

A file is synced **before** it gets its name. The other order is simpler, but a power loss then leaves a
short file under the final name, which a rerun refuses without `--overwrite`. So descriptors wait in a queue,
of up to half the process's limit, and one goroutine syncs whatever has gathered.

| 100,000 files, 1.3 GiB | Wall time, s | CPU-s |
|---|---|---|
| 35c7da3, then `syncfs` | 8.5, 7.6, 14.1, 6.2, 7.5, 14.1, 7.7, 7.4 | 12.0 to 14.0 |
| **One `syncfs` for each batch** | 5.7, 5.7, 6.6, 14.5, 6.3, 7.7, 8.0, 8.1 | 12.6 to 14.6 |
| 64 concurrent `fsync` calls, again after the link; a one-line variant | 64, 48, 49 | 62 to 76 |
| `syncfs`, then an `fsync` of each clean file | 24, 19, 14 | 26 to 32 |

The last is used where `syncfs` proves too little: before Linux 5.8, and on anything but ext4, XFS, Btrfs and
tmpfs. It was measured on ext4 only, where each `fsync` still flushes the disk's cache. Batches of up to 64
use `fsync` alone, because `syncfs` also waits for other programs' writes. An error of `syncfs` fails all
later batches too: it may belong to a file that is still being written.

| 16 files, 2 GiB | Wall time, s |
|---|---|
| 35c7da3, then `syncfs` | 3.2, 2.9, 2.9, 4.3, 3.2 |
| `fsync` at the end of each file | 3.0, 4.4, 4.4 |
| **Also `sync_file_range` after every 8 MiB** | 2.5, 3.2, 2.5, 2.6, 2.8 |

**A skipped file is read from the disk.** After a failed writeback, Linux marks the pages clean, and a later
`fsync` succeeds. Only evicting them shows the loss. That is the largest cost of this work: a rerun straight
after a fetch took 3.9 and 6.5 s instead of 0.9 and 1.1 for the small files, and 1.3 and 1.4 s instead of 0.13
for the large ones. A record of the files that were synced would avoid it.

## When to call syncfs

`syncfs` waits for every writer of the file system, and a thread in it cannot be interrupted, so a timeout would not even let
the process exit. The choice is therefore made beforehand. Up to 1,000 entries never use it: 2,000 files took 0.15 s with 64
concurrent `fsync` calls, 0.35 s with a second one after the link, and 0.20 s with `syncfs`, in one run each on ext4 without a journal.
With a journal, the directory's `fsync` replaces the second. A larger fetch calls `syncfs` once the machine's dirty pages are at
most 256 KiB for each entry so far, which bounds the wait by what `fsync` would have cost.

A symbolic link cannot be opened. A journal commits it with its directory, whose ctime the fetch changes after the link's
mtime. Without a journal, ext4 writes a link's inode only in `syncfs`, or with a neighbour in the same block, which no call
identifies. Durability wins there, and the wait remains.

## Concurrent jobs

| Option | Verdict |
|---|---|
| A private partial file for each process | Nothing resumes after a kill, unless it is copied, which doubles the space |
| Take over a partial file by renaming it | Without locks, each job breaks its predecessor |
| **One shared partial file, with only verified blocks in it** | Chosen. The committer renames it to a private name, compares the inode with its descriptor, and only then renames it to the final name |

A job that loses inspects the final name again, and usually finds it correct. Its third attempt is private.

A lock on the partial file comes too late to save the transfer, and a small file has none. So each run of
about 1,000 files has a lock file, whose holder touches it while it makes progress. 100 jobs that fetched one
20 MB file moved 20 MB in each of three runs. With `flock` failing, 24 jobs all returned the right bytes in
three runs.

I assumed that a file system with `O_TMPFILE` can also set such a file's times. A FUSE server that works by
path cannot, and every small file failed there, as with 35c7da3. The next attempt now uses a name.

## One project version

Each page carries the item version, and a resumed or forwarded request repeats it. A grant does not change
it. A core of version 1 sends none, so the client discards the first page and encloses the listing between two
lookups.

To remove what it wrote for an old version, a fetch keeps a 64-bit fingerprint of each file's path, size and
mtime: 400 MB for 50 million files of a project. A journal on disk with a merge join would bound that, but a
directory that becomes a file sorts before the entries that must be removed first.

## Names that a disk merges

My first check was that the directory lists exactly the name that is about to be replaced. That misses two
cases: a file that is skipped under its alias and then replaced, and a disk that stores every name in one
form. So a finished directory also looks for listed names that fold to one, and requires both on the disk.

## Modes

A directory is created with its final bits for other users, and gets its owner's bits and mtime last. A resumed
fetch cannot tell its own directories from the user's, and this way it never has to widen one. Narrowing the
output directory to a private root's mode would be exact, but it may be `/tmp` or a home directory. It then keeps
its mode, and its new entries are narrowed instead.

## A list of files

With the filter only in the client, 50 of 100,000 files took 0.20 to 0.22 s against 0.07 to 0.09 s for a
directory of 50. With the core seeking from one selected path to the next, six runs took 0.09 to 0.13 s against
0.08 to 0.12 s.

`--overwrite` first replaced a directory with all its contents where the source had a file. That let the owner of a
project erase any directory of a reader's by naming a file after it. It now removes only directories without files.
