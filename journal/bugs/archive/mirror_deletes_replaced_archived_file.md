# A mirror deletes an archived file whose original was overwritten and deleted

**Found by** an independent test (a model), with the script `mirror_deletes_replaced_archived_file.py`.

**Symptom.** The mirror deleted the file if the original had been touched after `archive`, or if it mirrored a project.

**Cause.** The [fingerprint](../../decisions/archive.md) has the archived mtime, but the mirror knew only the last indexed one. A project's listing had no fingerprints.

**Fix.** A mirror's listing has the archived mtime of each file that has another, and the mirror records it. A project's last page has the fingerprints beneath the
paths that the project follows, except for removed and withdrawn ones. A tag has none. A mirror that keeps such a file lists the project at each run, to learn of a release.

**Cost.** Two optional fields, one lookup for each archived file with an original in a mirror's listing, and for a project a read of its rules and of the archived
paths beneath them. None was timed.

**Remaining.** The original's mtime changes, it is archived and overwritten, and the mirror does not run in between. That mirror shares only the path, size and hash with the archive.
A fingerprint of the hash would let any later reader confirm a guess of the redacted content. One of the path and size would confirm a deleted name, and keep a shredded file of the same size.
The archive still holds the version.

**Tests.** `TestMirrorKeepsAShreddedFileThatWasTouchedAroundItsArchive`, `TestMirrorOfAProjectKeepsAShreddedFileUntilItsRemovalOrRelease`, and the expected failure
`TestMirrorKeepsAShreddedFileThatWasTouchedBetweenItsLastRunAndTheArchive`.
