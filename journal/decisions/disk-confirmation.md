# Confirming disks

## Problem

Three events left manifests that named fragments which were not there, while `status` showed full margin and
`protect` reported their files as saved: the return of an old image of a disk, a restore of a backup whose stripes
had since been deleted, and the adoption of a group that lacked one fragment. A reconciliation corrected each, up
to half an hour later.

## Options

| Option | Verdict |
|---|---|
| Report the disk as failed, or the store as down, until it is reconciled | Every restart would start local repairs, or stop writes |
| A marker on the disk that proves it current | A file-by-file copy is not one moment, and a marker per write adds a sync. The header cache already makes the pass over an unchanged disk short |
| Keep the state in the stores' reports, outside the log | `Apply` could not use it, and a core that has just started would know nothing |
| Rebuild the missing fragment before an adoption | Writes to a site before the placement rules have accepted it, and a store with no space could not adopt a readable group |
| A flag per group | A restart would rewrite every manifest of the store |
| **A state per disk in the log** | Chosen. Two entries per restart, whatever the number of stripes |

The state is the log index of the event, and the last stripe ID at that time, so later stripes have full margin at
once. The core returns the index with each heartbeat, and the store echoes the one that it knew when a clean pass
began. Equality rather than order decides, so neither a delayed report nor an index of a lost history confirms
anything. A random attachment ID in each report shows a return that fell between two reports.

A pass lists only committed stripes. A stripe that was acknowledged before a return and committed after the pass
would escape it, so a commit refuses such an acknowledgement, as it does that of an earlier instance.

## What went wrong

- The result of a correction is no evidence: it counts a conflict as done, and a report of damage as a failure.
  The pass now checks the fragment and the manifest again.
- Confirming only after a pass that found nothing was simpler, but each group that moves or is deleted during a
  pass looks like a fault, so a draining store might never have been confirmed.
- The rule for earlier instances compared a group's generation with the store's start. A local repair keeps its
  generation, so none could commit for a group older than the last restart. It now uses the reservation's index.
- A reassignment to the same disks kept its generation too, so its commit would have been refused again.

A disk is confirmed as a whole. Progress by stripe ID would give back margin during a long first pass, at the cost
of a log entry for each step; it is not built.
