# Decoding a lost group: gather or chain

## Problem

Without the originals, a lost group is decoded from k others. Its new site can gather k bytes per lost
byte. Or the k stores can form a chain in which each adds its term to the previous one's sum, so that
every link carries one byte. Both move k bytes in all.

## Measurements

Both were built: the gather in 6de609d, and the chain in 0248528. Each run unpublished the collections,
destroyed one site, and timed from `site declare-lost` until no manifest named that site. Budgets were
100 Mbit/s unless stated. Every repair matched the manifest's hashes. Rows with one figure are one run.

| Case | Lost | Gather | Chain |
|---|--:|---|---|
| 14 sites, three at 10 Mbit/s, 42 stripes of 14 owners | 91 to 94 MB | 46.9, 48.4, 49.3 s | 62.8, 63.5 s |
| The same, repeated independently with three at 5 Mbit/s and 28 stripes, both designs at once | 40 to 42 MB | 47.4, 52.5 s | 60.9, 66.6 s |
| 12 sites, 16 stripes of one owner | 44 and 47 MB | 6.9 s | 6.6 s |
| 11 sites (7+2), 16 stripes of one owner | 54 MB | 6.7 s | 6.3 s |
| 14 sites, one stripe | 26 MB | 17.2 s | 4.0 s |

Cross-site bytes per lost byte were 8.05 to 8.15 for both (7.03 and 7.05 with 7+2), which includes
consensus traffic. A third run of the chain on uneven links was lost, because I started the next case
in its directory.

## Choice

The gather. The chain was removed in f2bd1b8.

- On uneven links the chain took a third longer. A slow site must send the same bytes in both, but in a
  chain it must also receive, and each chunk waits for k budgets in turn.
- I expected the chain to win in small regions, where a stripe has one legal target. It did not, because
  that target differs from stripe to stripe, so the receivers are never the bottleneck.
- The chain is four times faster for a single stripe. A lost site has many, and they decide the time.
- For a double loss, a chain would carry two sums, 2k bytes by calculation. The gather moves k+1.
- A chain fails as a whole, and lets stores ask for a stripe's bytes that are not its repair target.
