# The CPU time of many small files

**Problem.** The `protect` of 100,000 small files at 10 Gbit/s took 4.6 s, against 1.45 s for the link. A first `protect` of
tiny files was 1.4 times as fast as with 6960906, and their release and deletion 2 times.

## The roofline is the sum of all processes

On 32 idle vCPUs with the index load, that `protect` took 5.2 s and 98 CPU-s: 35 in the agent, 50 in 14 cores, including the
lookups, and 12 in the stores. The load generator and the links come on top. That is over 3 s of the whole machine, so no
arrangement of the pipeline reaches the target on one machine. Separate sites have 14 times the processors for the cores' part.

**Wrong guess.** A timeline showed that three retained plans, at 0.9 s each, bounded the rate. With six, two runs took 4.5
and about 4.8 s from the opening of the stage to the snapshot, against about 5.0 s with three and the default garbage collector: each stripe only spent longer waiting for a processor. The limit stays at three.

## Capsules

They take 10 of the agent's 24 CPU-s for those files, and about 60% for files of 64 bytes.

| Option | Gain, calculated | Why not |
|---|---|---|
| One inversion for a batch, and no first addition | 9% of a capsule | 5% of the agent, for a two-phase interface in every caller |
| Digits of 4 bits | None: 713 against 678 multiplications' time for each point | |
| Tables of 8 bits without a constant-time selection | 2.5 times | The addresses would reveal the scalar, and so the file's key |
| A Schnorr proof without the second generator | 40% | It loses TDH2's proof of security, and earlier agents could not regenerate it |
| One proof for a stripe | 60% | A holder would have to read, or trust the core for, all points of the stripe |
| AVX-512 IFMA | 6 times | No maintained Go library has it for this field |

So a file that one reader may open alone costs five fixed-base multiplications, and the first `protect` cannot become three times as fast by itself.

## What each change gained

CPU µs for each file in one replica, from `BenchmarkLifeOfSmallFiles` at 819,200 files with the process's CPU time and written bytes.
These are single runs on a loaded machine, all but the last at the same time.

| Variant | Commit | Release | Deletion | Bytes written |
|---|--:|--:|--:|--:|
| Before | 18.5 | 15.3 | 75.9 | 3,570 |
| Per-file keys in tables of their own | 18.0 | 12.1 | 61.0 | 2,400 |
| And no compression (rejected) | 17.2 | 11.7 | 56.1 | 3,120 |
| And compactions of level 0 at 8 sublevels (rejected: lookups read more tables) | 17.3 | 11.5 | 58.8 | 2,090 |
| **And memtables of 64 MiB** | 15.6 | 11.4 | 53.5 | 1,540 |
| **And one scan for a batch's copies and traces, and one read of its holds** | 13.6 | 8.5 | 48.4 | 1,540 |

Each flush used to span all kinds of keys. The compactions of blobs and traces, whose keys are random, therefore rewrote the copies,
entries and items between them too.

Three changes were not measured alone. Their shares are from a profile of a core's `protect`:

- Garbage collection took a fifth of a core's time in row 1, with a heap of some tens of MiB. The headroom now follows the allocation rate. It
  is 40% for a large heap, which also holds the agent at 630 MiB and a core at 1.3 GiB for ten million files.
- Items were decoded twice, with six allocations each: 6%.
- Every replica looked up each staged hash, although the proposer had just found it absent: 4% at 500,000 files.

## A release in constant time

It was not built. The release is 8.5 of the 57 µs that `unprotect` and its deletions cost, and must still find each held file to name it.
The deletion reads and writes two random keys for each file, the blob and its trace. Keeping the trace in the blob's key would halve that,
but changes every reader of blobs and the proof of a narrowing.

## Other users during a release

The admission window followed the proposer's replica. A majority commits at its own speed, so the backlog of any other replica had no bound:
a small `protect` at another site took up to 4.3 s, against 0.33 s before the release. A bulk batch now stays pending until every
reachable replica has applied it, or for 0.5 s.
