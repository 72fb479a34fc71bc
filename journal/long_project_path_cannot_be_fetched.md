# A project accepts a long path that nobody can fetch or remove by name

**Found by** an independent test of size and load (a model).

**Trigger.** plain use, extreme but valid path. Publish a file whose path has 8,190 bytes; `project add study
survey:`; grant.

**Expected.** the member fetches it, or `project add` refuses it.

**Got.** `project add` and `ls` succeed, and so does `project tag`. Every `fetch study:` exits 1 with "has 8197
bytes, expected 1 to 8192". `cat` and `project remove` of that path exit 2.

**Runs.** 3 of 3; 1 control passed.

**Probable cause.** internal/base/names/names.go:19 (`MaxPathSize`) is applied to COLLECTION/PATH, which can be 64
bytes longer than an indexed path. internal/server/core/catalog/addition.go checks only PATH. Confirmed by the
messages.

**Same mistake elsewhere.** `stat`, `audit PROJECT:PATH` and S3 keys probably share the validation (not run).

**Status: open.** No fix has been tried yet. Suggested: permit `MaxPathSize + MaxNameSize + 1` for paths of a
project.

**Test.** `test/reproductions/other/long_project_path_cannot_be_fetched.py`, an expected failure.
