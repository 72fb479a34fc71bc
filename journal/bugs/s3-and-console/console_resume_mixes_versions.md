# A resumed console download has bytes of two versions

**Found by** an independent test of the clients (a model).

**Trigger.** plain use. A download link of the console is fetched with wget and the session's cookie. It is
interrupted, the owner replaces the file, and `wget --continue` resumes it. A client that sends `If-Range`, as
browsers do, is not affected.

**Expected.** one version, or an error, as from S3.

**Got.** wget exits 0 with 1 MiB of each version.

**Runs.** 2 of 2; 1 control passed.

**Cause.** internal/server/gateway/console/files.go, `downloadFile`, ignores `Reply.IsValidated`.

**Same mistake elsewhere.** none found.

**Fix.** A range without `If-Range` or `If-Match` gets 412, also an unsatisfiable one, which wget takes for a
complete file. The cost: `wget --continue` and `curl -C -` cannot resume a console download of an unchanged file
either. Browsers can. The script's control accepts an error that leaves the first half intact, and requires that the
same range succeeds with `If-Range`.

**Test.** `TestConsoleAnswers/ranges_need_a_validator`, which fails without the fix, and
`test/reproductions/wrong/console_resume_mixes_versions.py`.
