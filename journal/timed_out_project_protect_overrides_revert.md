# A `protect PROJECT:` that timed out supersedes a later one that had nothing to save

**Found by** a search for siblings of
[timed_out_project_protect_becomes_latest](timed_out_project_protect_becomes_latest.md) (a model).

**How it showed.** As there, but during the stall the file returned to the content, mode and mtime that the project had
saved last. The next protect exited 0. Once the link recovered, `--snapshot 0` returned the abandoned protect's version.
With a new mtime it did not.

**Cause.** The later protect finds its version pinned and latest, so it writes no pin by which `Apply` could tell that
the delayed one is late.

**Status: open.** The fix of that sibling was run against this case and does not close it. Both versions are kept.
Renewing the pins at each protect was not tried: every unchanged file would need a log entry.

**Test.** `test/reproductions/wrong/timed_out_project_protect_overrides_revert.py`, an expected failure.
