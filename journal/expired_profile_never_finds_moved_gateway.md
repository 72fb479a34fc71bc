# An expired profile never renews after its gateway has changed address

**Found by** an independent test of the list of promises (a model).

**Trigger.** plain use. The gateway moves by the runbook "Change an address" while a profile is unused, and the
certificate expires. The script backdates it by 100 days with the site's authority.

**Expected.** the profile renews without an operator; its site's gateway and core run.

**Got.** each command waits 30 s at the old address and exits 4.

**Runs.** 3 of 3; 2 controls passed.

**Probable cause.** internal/network/enrollment/enrollment.go:118 uses only the cached directory, and `Open`
(internal/network/profile/profile.go) fails before it asks a core. `GetDirectory` would refuse the expired
certificate anyway. Confirmed by the error and by reading.

**Same mistake elsewhere.** an agent that was off; and a read-only profile in daily use, which never saves a
directory and renews only after expiry. Both inferred.

**Status: open.** No fix has been tried yet. Suggested: let a core give the site's gateway addresses to a caller
whose certificate has only expired, and ask for them when the renewal fails.

**Test.** `test/reproductions/other/expired_profile_never_finds_moved_gateway.py`, an expected failure.
