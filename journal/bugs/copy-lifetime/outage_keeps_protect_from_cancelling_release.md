# With one store down, `protect PROJECT:` did not cancel a release

**Found by.** An independent test of the changes to copies and projects (a model).

**Symptom.** The protect of a superseded item exited 5, and its released copy was then deleted. The fix of
`file_linked_to_degraded_blob_is_lost` introduced this.

**Cause.** A degraded blob is not linked, so the agent read the origin, which had another version.

**Fix.** The agent pins the existing copy of a superseded version, which cancels its release. That includes a copy of
format 1, and one that an interrupted protect left. A plain pin would have let the next protect exit 0 without the
promised margin, so the pin records that the copy was degraded, and protects exit 4 until one finds it fully redundant.

**Cost.** The audit log has `retain` instead of `protect` for such a copy, and a batch of pins takes one more round
trip. A superseded item without a copy, whose content is degraded under another path, still fails until the store
returns.

**Test.** `TestProtectCancelsTheReleaseOfADegradedCopy`.
