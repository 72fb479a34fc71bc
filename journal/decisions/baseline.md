# Baseline

Tag `baseline`, commit `7ba5990db98e6afd7208486f0faee7dfad6d8185`, is the first commit on which
`demo`, `demo --data "$(go env GOROOT)"` and `make test` passed in a fresh clone and that has
`bench turnaround`.

One run each of `fedstore bench turnaround`, default topology, no background load, on a 32-core AMD
EPYC VM that was also compiling and running other federations. CPU figures are therefore high and
noisy; the alternating comparison with later commits is in docs/performance.md.

| Dataset | Publish | Grant | Protect | Fetch | Restore | Ratio | Stored | CPU-s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `--shape single --size 4295000000` | 0.50 s | 0.61 s | 43.54 s | 34.95 s | 33.93 s | 1.101 | 1.409x | 212 |
| `--shape small --file-count 100000` | 1.01 s | 0.44 s | 14.26 s | 15.43 s | 10.66 s | 1.283 | 1.428x | 147 |
| `--shape job` (6 MB) | 0.17 s | 0.28 s | 0.41 s | 0.35 s | 0.41 s | 11.3 | 1.409x | 3.9 |
| Go 1.26.8 tree (15,036 files, 233 MB) | 0.52 s | 0.36 s | 2.86 s | 1.59 s | 2.66 s | 1.432 | 1.424x | 32 |

Peak RSS for the 4.3 GB file: agent 230 MiB, fetch from the origin 51 MiB, restore 401 MiB.

What the first run showed:

- The link was already full for large files (floor 1.085). The gap was CPU: 12 CPU-s/GB for protect,
  and 0.8 cores for 14 idle core nodes.
- Restore sometimes takes less than its link limit. That is no error: when the collaborator's own site
  holds a group, that eighth of the bytes does not cross its downlink.
- The first start of 14 sites failed. Only `init` created the replica's subdirectory, and a core
  treats a missing directory as a missing disk, so every joining core exited.
