# Room to repair at legal sites

## The problem

With six sites of 320 MiB and eight of 16 MiB, the loss of a large site left stripes degraded for good at
16% use. Each stripe was ten groups wide and spanned all six large sites, so only the small ones were legal
targets. Admission had counted the large sites' free space as the reserve.

## Options

| Option | Outcome |
|---|---|
| Make room by moving groups off the small sites | Cannot help here: those stripes span every large site too |
| Count in the state machine only room at sites that share few stripes with the lost one | The counters are of stripes, not bytes, and it would refuse every write in a region of four or five sites. Not built |
| Choose the width from the pledges | Chosen |

With w positions, and no site holding two, each position can hold T bytes if the sum of min(pledge, T) over
the sites reaches wT. The planner evaluates that without the two largest sites, and takes the widest w whose
payload (w - 2)T is within 90% of the best. Equal pledges give the same widths as before. Planning is
outside the state machine, so this needs no federation version.

## Figures

`go test ./internal/state/repair -run Uneven -v` runs the real state machine, planner and scheduler on 14
sites. Each cell is the stripes that stay degraded, of those saved, after the largest one or two sites are
lost, in a region filled to a share of what it accepts.

| Pledges | Filled | Before: one lost | Two lost | After: one lost | Two lost |
|---|--:|--:|--:|--:|--:|
| Equal | 100% | 0 of 681 | 11 | 0 of 681 | 11 |
| Six large | 25% | 0 of 44 | 21 | 0 of 39 | 0 |
| Six large | 75% | 54 of 132 | 56 | 0 of 117 | 0 |
| Six large | 100% | 54 of 177 | 56 | 0 of 156 | 4 |
| Ten large | 75% | 241 of 348 | 320 | 0 of 327 | 0 |
| Ten large | 100% | 363 of 465 | 443 | 0 of 436 | 10 |
| 640 down to 32 MiB | 75% | 58 of 232 | 173 | 0 of 217 | 13 |
| 640 down to 32 MiB | 100% | 285 of 310 | 293 | 0 of 290 | 143 |

The cost is up to 12% of the accepted bytes. What remains after a double loss needs moves that make room, or a
stricter admission; neither is built. Stripes that were already written too wide stay as they are.
