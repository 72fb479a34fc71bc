# A mapped file on overlayfs is saved torn, as stable

**Found by** an independent test (a model).

**How it showed.** A program wrote through a mapping whose descriptor it had closed. `protect` exited 0 with a mixture.

**Cause.** A mapping holds only the upper file, so the capture got its lease.

**Fix.** On an overlay a capture also waits a tick, writes the pages back, reads the file again and compares bytes and stat. If they
differ, it counts as having no lease.

**Cost.** 20 ms, an `fdatasync` and a second read for each capture on an overlay.

**Tests.** `TestCaptureOfAMappedFileOnOverlayfsIsUnstable`. Script: `mapped_file_on_overlay_is_saved_torn_as_stable.py`.
