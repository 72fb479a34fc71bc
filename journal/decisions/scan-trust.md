# What a scan may trust

## Problem

`publish` exited 0 with a wrong index in five ways: a second write through a mapping, a write behind NFS's
attribute cache, a write within one whole second on a server whose clock is behind, an ACL's mask taken for
group access, and fedstore's own keys in a published home directory. Directories with entries had no mode.

## Timestamps

The old rule trusted a ctime that was a tick old by the agent's clock.

| Option | Result |
|---|---|
| Estimate the server's clock from the newest ctime seen | Not built. One ctime in the future makes every later file trusted, and files written in name order each set a new maximum and wait |
| Write a probe file to read the server's clock | Not built. An agent never writes in a dataset |
| git's rule: hash a young file again in the next scan | Not built. It needs a clock to say "young", or hashes everything twice |
| Read a file one tick after its ctime was observed | Chosen. The server's clock had reached that ctime, whatever the offset |

A worker that sleeps 20 ms per 128 files would cap 32 workers at 200,000 files/s, so the examined chunks wait
in a queue of 65,536 paths while the workers go on. A scan that reads anything takes 20 ms longer, or 2 s with
whole seconds.

`BenchmarkRescan`, 900,000 files, one run each on 32 cores shared with other work, so only the CPU time is comparable:

| | Rescan, CPU per file | Rescan | First scan |
|---|---|---|---|
| Before | 8.1 µs | 762,000 files/s | 310,000 files/s |
| After | 8.9 µs | 893,000 files/s | 323,000 files/s |

The added work is `statx` with a forced refresh and the directories' own records, and for each hashed file a
lease, a list of attributes and the search for credentials.

## Mappings

Only a write to a clean page changes the ctime. Writing back every file before hashing would add one disk
write per new small file to `publish`. A read lease costs two system calls and is refused exactly when someone
has the file open or mapped for writing, so only those files, and other users' files, get `sync_file_range`.
The lease is released at once; a writer that opens the file meanwhile waits for microseconds, or gets
`EWOULDBLOCK` if it asked not to block.

## Credentials

Names and locations miss copies, so the first block decides, which the scan reads anyway. The first plan was to
distrust every record of 35c7da3. That hashes a whole collection at the upgrade, which the format tests forbid.
Such a record now keeps its hash and has its first block and attributes read once. Only one with a whole-second
ctime is hashed again, because the old rule may have been wrong for it.

## Directories

Parent directories are a type of their own, so the catalog can hide them from old clients. The root has the empty
path. No `start_after` stands for "after the root", so a page never ends there. Two things nearly broke: the
gateway took a zero mtime to mean "has entries", and a scheduled scan wrote a directory's new ctime to the cache
beside the writer that holds the lock.

## Blocked reads

A system call cannot be cancelled. A goroutine per read would need its own buffers, and keep-alive bytes would
make old clients wait for ever. Instead the client states when it would give up, and shortly before that the
agent ends the response with the name of the blocked file. For `publish` and `protect`, the client asks after its
timeout. Repair tells a file on tape by its lack of blocks; a file that is all holes is decoded too.
