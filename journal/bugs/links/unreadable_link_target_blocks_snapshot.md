# One link into an unreadable directory prevented the whole snapshot

**Found by.** An independent test of durable copies (a model).

**How it showed.** `protect` failed with `permission denied` for the link, and committed nothing. A component of 300
bytes did the same.

**Cause.** The resolver returned every error but absence as that of the whole scan.

**Fix.** The target fails alone and is recorded as missing. ENAMETOOLONG means a dangling link.

**Cost.** None.

**Test.** `TestLinkWithAnOverlongComponentFailsNoScan`; the script shows the unreadable directory.
