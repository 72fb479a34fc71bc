# Regeneration by ranges

## Problem

Regeneration moves 1 byte per lost byte, and decoding 8. It was all or nothing: one changed, renamed or abandoned file
made the agent refuse the group, and every parity group of its stripe. Blobs add more that no original has: pages with
a predecessor's keys, dead ranges, and the output of a compressor that may change. A record's item also no longer
tells where its blocks are, since their sizes depend on compression.

## Design

A payload is a list of units (segments and capsules) that the agent may be able to build. Whatever lies between them or
fails is the remainder. Both record formats and compacted stripes differ only in how they list units.

**Where the remainder waits.** Nothing may leave before the hashes match, so the group is encoded twice. None of the
rejected options was built; their figures are arithmetic for a stripe of 1 GiB.

| Option | Cost |
|---|---|
| Read it on demand, in each pass | Twice the traffic, and a round trip for each batch of 4 MiB |
| Keep the remainder itself | Up to 1 GiB for a parity group, in memory or on the agent's state disk |
| Keep the whole group, and encode once | 128 MiB for each intact group too, so 2 streams instead of 8 |
| **Encode with zeros, and keep the remainder's contribution to the group** | At most one group, and nothing if the originals are intact. A third pass otherwise |

The code is linear, so the last option is an XOR into each row. Its first pass also gives the remainder's exact size, so
the agent refuses before it has read any of it.

**Pages.** Reading them costs 84 bytes per block for all 8 data groups, and about twice that because some are in the
lost group: 0.5% of a group for incompressible data, 5% at a ratio of 10, and 10% for files of two blocks at that
ratio. Rebuilding them moves nothing, but reads and compresses 8 times the originals of a data group. The agent reads them
below 3%, and tries the other way after a failure. That second attempt is needed: another compressor can give a record the same
size and other bytes, which only the manifest's hashes would reveal.

A compaction removes a replaced page and keeps the blocks beneath it. Nothing in the stripe then locates them, which
would have made the usual appended file all remainder. The agent takes their entries from the last version at that path.

**Finding originals.** An index by hash that scans maintain would add a random write per file to every publish. It is
instead built from the stat cache when a repair first misses a file, and again after changes, in at most a 20th of the time.
A file that was both moved and changed has neither its hash nor its path, and is found only if its name is unique.
Indexing the chaining values of first blocks would find the rest, but a preparation has no pages, so it could no longer
refuse deleted originals without a seed.

## Results

`bench repair` on 14 sites moved 0.94 bytes per lost byte for intact random files, 1.01 for renamed CSV, 1.00 for appended
CSV, and 1.81 with an eighth of the blocks edited. Each is one run of 39 stripes; lost bytes include local parity.

## Wrong guesses

- The first index by hash had directories. An empty file has their hash, so it resolved to the collection's root.
- The test first counted what the stores wrote, and showed up to 0.35 bytes too many. Hedged reads were the suspect. It was
  the probes of the disks, 64 KiB each every 10 s. The test now reads the agent's count, and the benchmark counts the links.

## Open

- The remainder is charged to the budget of the agent's site, and not to those of the sites that send it.
- A capsule can be verified against a label without a key, and a blob's label has its hash. So the ciphertext of a replaced
  version confirms a guess of that whole version. A salt in the label that only the metadata holds would prevent that.
