# A file that a project had saved was restored as a directory or a link

**Found by.** An independent test of the core (a model).

**Symptom.** An empty directory became an empty file, and a link a file with its text. After `protect PROJECT:`, `fetch
--snapshot 0` restored the directory and the link.

**Cause.** A copy is identified by its path and hash, and had only one type, mode and mtime, whoever saved it.

**Fix.** From federation version 3 on, each pin records those with its time, and a project's protect pins a copy again
if they differ.

**Test.** `TestSnapshots/retyped`.
