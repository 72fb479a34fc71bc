# A small `protect` waits for the whole upload of a restarted long one

**Found by** an independent test of durable copies (a model).

**Trigger.** plain use. During `protect survey:raw`, `raw` gains a 50 MB file and a small `protect survey:notes`
runs. Run a second small protect while the long one uploads that file.

**Expected.** the small protect does not wait; it took 0.4 s in the control, beside the same upload.

**Got.** 17 s for 100 bytes, about the duration of that upload at 40 Mbit/s.

**Runs.** 3 of 3; 2 of 2 controls passed.

**Probable cause.** internal/server/agent/protect_snapshot.go:64-67 holds `stageLock` from the second stage to the
end, including the uploads of whatever the second scan finds. docs/snapshots.md describes the lock, but still
promises no wait. Inferred from the code; matches the control.

**Same mistake elsewhere.** none found.

**Status: open.** No fix has been tried yet. Suggested: upload large new content without the lock for a bounded
number of rounds, and hold it only for the last scan and the commit.

**Test.** `test/reproductions/other/small_protect_waits_for_rescan_upload.py`, an expected failure.
