# A tag accepts an unstable copy

**Found by** an independent test.

**How it showed.** `project tag` and `verify --tag` exited 0, but `fetch --tag` exited 5, and a tag cannot change. `du` and `find` counted the file as durable.

**Cause.** They checked only that something refers to the copy.

**Fix.** They use [one classifier](../../decisions/copy-state.md).

**Tests.** `TestEveryQueryAgreesOnTheStateOfACopy`, and the script `tag_and_verify_accept_unstable_copy.py`.
