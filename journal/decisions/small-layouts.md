# Layouts of small stripes

## Problem

A protect of 1 KB on 14 sites made 90 files. They allocated 360 KiB and were charged as 9 KiB, so small protects
could fill a disk inside its pledge.

## Layout

The planner first finds the usual layout. For a payload below 1 MiB it then takes the narrower one with the fewest
4 KiB blocks, and among those the fewest files. Figures from the planner, for 14 sites of 10 disks:

| Payload | 8+2 x 8+1: charged before | Allocated | Layout now | Files | Allocated and charged |
|---|---|---|---|---|---|
| 1,100 B | 9 KiB | 360 KiB | 2+2 x 1+1 | 8 | 32 KiB |
| 16 KiB | 30 KiB | 360 KiB | 5+2 x 1+1 | 14 | 56 KiB |
| 64 KiB | 97 KiB | 360 KiB | 6+2 x 3+1 | 32 | 128 KiB |
| 256 KiB | 367 KiB | 720 KiB | 7+2 x 5+1 | 54 | 432 KiB |
| 1 MiB less 1 B | 1,447 KiB | 1,800 KiB | 8+2 x 7+1 | 80 | 1,600 KiB |
| 4 MiB | 5,767 KiB | 6,120 KiB | unchanged | 90 | 6,120 KiB |

Without the limit of 1 MiB, rounding would pick the layout of stripes of many MiB for a gain of a few percent.

Only layouts no wider than the usual one compete, so the spare sites, the spare disk and the repair reserve, which
already counts narrow stripes at the greatest width, hold without a new rule. One comparison of all layouts, with
penalties first, would have let a writer's list of slow sites narrow the code.

The first version estimated a link's delay from the charged size. The wide layout then seemed to send 32 KiB per site
for any payload, so every narrower one passed the rule for slow links. The estimate now uses the payload.

## Charging

| Option | Result |
|---|---|
| Round every stripe from the activation on | Not built. Counters of version 1 would be released at another size than they were charged |
| Migrate the counters in bounded entries | Not built. It could put a site over its pledge and start moves, for stripes that compaction replaces |
| A flag in each stripe | Chosen. Charge, release and the checker all read it from the manifest |

The block size is a constant, because a charge must not change when a group moves. A file system with larger blocks
allocates more, and inodes are not counted; a disk still refuses writes by its real free space.
