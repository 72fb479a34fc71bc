# Fetching many small files

## The roofline

100,000 files of 1.35 GB take 1.08 s at 10 Gbit/s. The first byte comes after 0.35 s at 40 ms: the listing, a session and one
authorization. So the floor of a fetch or a restore is about 1.45 s. The disk writes 1.8 to 2.3 GB/s, and `syncfs` takes 15 to 25 µs for
each file, on one thread, beside the transfer. The client needs 4 to 8 CPU-s, and the kernel 10 to 21 more.

## Each change

| Change | Evidence |
|---|---|
| 48 jobs instead of 16 | A job of 1,024 files holds its slot until they are synced. A trace showed all 16 ending together, and then about 0.2 s without a byte. To tmpfs, in three alternating runs of `bench/small-files.sh`, a fetch took 1.87 to 2.14 s against 2.19 to 2.32, and a restore 1.96 to 2.11 against 2.00 to 2.20 |
| The benchmark keeps the first fetch's files | Without a journal, ext4 skips each recently freed inode whenever it allocates one. On a file system with many deletions, `openat` took 23 of a restore's 34 CPU-s. This changes the benchmark and not the product, also under `--binary` |
| A job ends only at a stripe that it does not read yet | After churn, each job ended at the first replaced file beyond 1,024, and eight jobs repeated a stripe's authorizations. The cores' CPU time for 200,000 files fell from 29 to 14 s |
| Key ranges are authorized without a prediction | The prediction was 16% of the cores' samples |

## What is left

On a VM without other work, a fetch took 2.25 s to tmpfs, and a restore 2.12 s. To ext4 they took 2.7 to 5.2 s without any change between
the runs. In the profile, a quarter of the client's time was the copy into new pages of the page cache and their zeroing, probably because
the VM's host provides memory at its first use. File creation was 12%. One turnaround there had 3.8 s for the fetch and 4.5 s for
the restore, with a ratio of 4.9, and every other phase was slower than in earlier series too. **No gain on ext4 has been shown.**

That variance hid any effect of these, with one run each, so none was kept: 2, 4 or 8 concurrent file creations; a descriptor table that is
enlarged in advance; 100 ms between two `syncfs` calls; `sync_file_range` for each file; `GOGC=400`. In a restore, batches alternate between
about 4,500 and 5,500 files, so the 10,000 descriptors that may wait for a sync are a limit. More of them, or hidden names instead of
descriptors, come next.

A member's restore of 200,000 tiny files after churn costs 14 CPU-s at the gateways, of which 96% verify capsules and compute partials, 10 at
the cores, and 10 in the client with tmpfs or 17 to 20 with ext4. On 8 cores that is at least 5 s, against a target of 6.4 s.
Holders that verify capsules in batches would save the most.
