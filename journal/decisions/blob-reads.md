# Reading blobs

In record format 1 a block's offset and key follow from its extent. In format 2 they are in a page, and the page's
location may be in a range that the listing omits. The problem was to add those lookups without slowing a restore.

Timings are from a shared 32-core VM at a load average of 110 to 300, so differences below about 5% are noise. Seven
sites store and an eighth reads through a project, with 1 Gbit/s links and 30 ms round trips. 35c7da3 and this code each
have their own federation, and run alternately. The output is on tmpfs.

## One tier at a time

A job reads the roots of all its files of several blocks, then each lower tier, then the blocks. The last round includes
the files of one block, whose root is their content. Reading those with the other roots would have been simpler, but
would read a mixed stripe in two interleaved passes, and decode its rows twice when a site is down.

A plan holds the entries of at most 4 GiB, and the next one's pages are read while its blocks arrive. Pages bypass the
flow window, since a page behind 128 MiB of blocks would leave the link idle afterwards.

| Step | 15,000 files of 1 to 16 KB | 1,500 files of 5 to 600 KB | 2 files of 250 MiB |
|---|---|---|---|
| Pages, then blocks | 1.50 s against 1.39 | 1.81 s against 1.68, read at a storing site | 4.89 s against 4.69 |
| Parallel lookups in the core | 1.61 against 1.63; 1.67 against 1.49; 1.52 against 1.44 | | |
| Predicted offsets | Does not apply | 2.48 against 2.46 | 4.69 against 4.57; 4.51 against 4.64 |

Each figure is the median of 3 to 9 runs.

**Lookups.** A listing is a merge join by path, and a blob is keyed by hash. One point read per file lowered
`BenchmarkCatalog/ResolveFetch` from 186,000 to 78,000 files per second, and a job starts only when its stripe is listed.
The lookups of a page now run in parallel. The gain could not be separated from the noise, and small files remain about
90 ms, or 6%, slower. From the origin the same files were 2% slower.

**Prediction.** Each tier cost a round trip and an authorization. A blob of one record whose size is exactly that of
uncompressed blocks has no hole and no compressed block, so its offsets are known. Its blocks are requested with its
pages, and are opened only once a verified page confirms their addresses. Compressed blobs and blobs of several records
still wait for each tier. Reading a short record whole would cover some of them; it was not built, because such a range
can overlap the segments that another version in the same request reuses.

**Wrong guesses.** The first comparison showed large files 27% faster in format 2. The reader's site held a group,
and placement differed between the two federations; the reader now stores nothing. The client also used 0.2 to 0.3 more
CPU-s than 35c7da3, which I blamed on the second key derivation. A client from before this work used as much.

## Ranges and moves

An entry locates a blob of up to 16 ranges, and otherwise only its root and upper pages. A 4 KiB read of a modelled file
of 4 GiB, 1 TiB or 40 TiB reads one page per tier and one block. An open file keeps its pages, so the next read nearby is
one request. That let a revoked reader read holes, which need no store, so a read of only holes asks a core.

A store denies a stripe that the file has left. The job then lists its paths again, and takes the new copy in either
format. A version that its path no longer has is not listed, so it is located by path and hash. The fake core
listed nothing for such a path, but a real one answers "not found", which ended the read until a test on real processes
showed it. Three denials in a row
used to end a file; progress now resets the count, since a long read can meet any number of compactions.

## Seeds after a rename

A project's reader gets a stripe's seed if the project pins each record's hash at the path from which it was first
read. After a rename the reader therefore opens one capsule per file. Matching by hash would need an index of a project's
items by hash. An audit does match by hash, over the files that it selects.

## Holes

ext4 preallocates 64 MiB at the first write to a region, and punches no hole beyond the end of a file. So a hole in such
a region first extends the file. Any other hole costs no system call and opens no file.
