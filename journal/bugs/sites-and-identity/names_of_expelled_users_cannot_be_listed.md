# Nobody can list the names of an expelled site's users (open)

**Found by** a tester (a model).

**Symptom.** The collections of an expelled or destroyed site stay, and other administrators may transfer them. They cannot learn the name of one that was not shared.

**Cause.** `ls --owner` is permitted only to the administrators of the owner's site.

**Fix.** None is recorded.

**Test.** `test/knownissues/hang/names_of_expelled_users_cannot_be_listed.py`, which is expected to fail.
