# An open Go client is denied permanently once its certificate expires

**Found by** an independent test of S3 and the Go client (a model).

**Trigger.** plain use. A service keeps one `client.Client` for 60 to 90 days, and then needs a new connection. A
fixture replaces that time: it backdates the profile's certificate, as the project's own test does, and stops the
gateway during `Open`. The nodes and the client package are unchanged.

**Expected.** the profile renews "without an operator, also after expiry".

**Got.** 15 calls of `Stat` in 75 s fail with "the certificate ... is valid from ... to ...", even after a command
has succeeded with the same profile.

**Runs.** 2 of 2; 1 control passed.

**Probable cause.** `Open` in internal/network/profile/profile.go:119 is the only caller of `renewIfDue`, and
nothing reloads the certificate. Inferred from the code. docs/identity.md:22 says "when it is opened"; the client's
documentation and P92 state no limit.

**Same mistake elsewhere.** that renewal and `WatchDirectory` also contradict "`Open` makes no network call" (read,
not run).

**Status: open.** No fix has been tried yet. Suggested: renew in the profile's background goroutine, as nodes do,
and reconnect.

**Test.** `test/reproductions/other/open_client_never_renews_certificate.py`, an expected failure.
