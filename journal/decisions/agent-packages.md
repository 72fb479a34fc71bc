# Packages of the agent

**Problem.** `agent.agent` had 72 methods and 21 fields, under one mutex, in a package of 8,000 lines. The region policy drove
the upload, and per-collection state of scans, compactions and protects sat in one struct.

**The cut.** The plan was `collections` ← `indexer` ← `regions` ← `snapshotjob` ← handlers. Three packages were added:

| Package | Why it is separate |
|---|---|
| `originals` | Fetches, regeneration, regions and protects all read files. In `indexer` it would have tied reads to scans |
| `compactor` | Regions wait for compactions, which need only the registry |
| `linktree` | Scans, regions and projects resolve links. It needs `originals` for the texts of old links |

The top one is `protectjob`, because it also saves projects. Registration, moves and the records for restores are in
`collections`, so the only upward call is `Observer`, through which the indexer starts and stops monitors.

**Method.** First the struct was divided within one package, with embedded pointers, so that it compiled at once. A program
on `go/types` then made each promoted selector explicit, exported what crossed a package, and moved the files. It reported one
upward reference.
