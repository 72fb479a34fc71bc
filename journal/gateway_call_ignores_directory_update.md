# `s3 credentials` retries an outdated gateway address until its timeout

**Found by** an independent test of the list of promises (a model).

**Trigger.** plain use. A gateway has moved, or a second one was added and the first is down. A profile that has not
been used since runs `s3 credentials`. The script pauses the core for 1 s to fix the order of a race; two runs
showed it without that.

**Expected.** the command uses the new directory, which arrives within about a second.

**Got.** exit 4 after the whole `--timeout`. A second run exits 0.

**Runs.** 4 of 4; 2 controls passed.

**Probable cause.** `CallGateway` (internal/network/enrollment/enrollment.go:134) takes a `*pb.Site`, which
internal/cli/webaccess/webaccess.go:93 reads once, before the watch has updated it. Confirmed by reading.

**Same mistake elsewhere.** `console`, `agent enroll` and `site add-node` (enrollment.go:94); one `agent enroll` won
the race. `publish`, `protect` and `cat` follow the new address.

**Status: open.** No fix has been tried yet. Suggested: pass the `Trust`, and read the site in each round.

**Test.** `test/reproductions/other/gateway_call_ignores_directory_update.py`, an expected failure.
