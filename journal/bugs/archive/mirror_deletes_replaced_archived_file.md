# A mirror deletes an archived file whose original was overwritten and deleted

**Found by** an independent test (a model), with the script `mirror_deletes_replaced_archived_file.py`.

**Symptom.** The mirror deleted the file if the original had been touched after `archive`, or if it mirrored a project.

**Cause.** The [fingerprint](../../decisions/archive.md) has the archived mtime, but the mirror knew only the last indexed one. A project's listing had no fingerprints.

**Fix.** A mirror's listing has the archived mtime of each file that has another, and the mirror records it. A project's last page has the fingerprints beneath the
paths that the project follows, except for removed and withdrawn ones. A tag has none. A mirror that keeps such a file lists the project at each run, to learn of a release.

**Cost.** Two optional fields, one lookup for each archived file with an original in a mirror's listing, and for a project a read of its rules and of the archived
paths beneath them. None was timed.

**Second case.** The original's mtime changes, it is archived and overwritten, and the mirror does not run in between. That mirror shares only the path, size and hash with the archive.
From version 5, the shard stores the first mtime of a content when that changes. A mirror has either listed that mtime, or gets it with a later one, and the core sends its fingerprint too.

| Option | Result |
|---|---|
| A fingerprint of the hash | Rejected. Any later reader could confirm a guess of the redacted content |
| One of the path and size | Rejected. It would confirm a deleted name, and keep a shredded file of the same size |
| Every earlier mtime | Not built. A nightly `touch` of all files would rewrite a growing record of each |
| **The first mtime** | Chosen. One key with 40 bytes for each touched file, at most 160, written once for each content. Like a version time, it outlives its file. Not timed |

**Remaining.** The mtime changed before version 5, or with a deletion or another content in between.

**Tests.** `TestMirrorKeepsAShreddedFileThatWasTouchedAroundItsArchive`, `TestMirrorOfAProjectKeepsAShreddedFileUntilItsRemovalOrRelease`, `TestFirstMtimesOfTheLastTouchedContentsAreStoredFromVersion5`, and
`TestMirrorKeepsAShreddedFileThatWasTouchedBetweenItsLastRunAndTheArchive`, which was an expected failure.
