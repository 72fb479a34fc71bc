# A restore creates a private directory with mode 0755

**Found by** an independent test of the core (a model).

**How it showed.** A directory of mode 0700 was unreadable during one `protect`. A later `protect` of one file in it
exited 0, and a fetch of that file from the snapshot created the directory with mode 0755.

**Cause.** The directory stays missing until it is protected as a whole. A protect beneath it did not record its mode, and
a core sent no parent entry for a missing directory.

**Fix.** The protect records the directory's present attributes, and keeps it missing. That also replaces a missing file
that has become a directory. A core sends it as a parent.

**Same mistake elsewhere.** A fetch of the whole snapshot reported the directory as failed, and then created it with the
default mode for its saved file. It now uses the failed entry's attributes.

**Tests.** `TestSnapshots/missing-mode`, and
`test/reproductions/wrong/partial_protect_loses_mode_of_missing_directory.py`.
