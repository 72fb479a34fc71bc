# `core backup` fails for ever with a profile whose directory is old

**Found by** an independent test of the operator's tools (a model).

**How it showed.** A profile that only ran `core backup` exited 4 every time after its core had changed address.

**Cause.** The `core` commands took the address from the cached directory before the refresh had arrived.

**Fix.** They first ask any core for the directory, for up to 10 s, and continue without it if none answers.

**Test.** `TestIdleProfileFindsItsMovedCore`.
