# After `login --replace` to a new federation of one site, commands exit 4 and blame "old disks"

**Found by:** an independent test of the order of commands and of membership changes (a model).

**Promise.** The set-up steps work as written. A regression of 8940f43: cbb6760 passes the script.

**Trigger.** Plain use. A user makes changes in a pilot federation. The site runs `init` again, and the user runs
`login --replace` with the same profile directory.

**Expected.** The profile works, or `login` refuses the directory.

**Got.** `login` exits 0. `project create` waits for its whole timeout and exits 4: "the core of site site01 runs on old
disks: its log ends at index 11, but a change of this profile was acknowledged at index 51". The disks are current. The
message does name the workaround, deleting `positions-v1`.

**Runs.** 2 of 2 at 3cb4691; 1 of 1 control passed; cbb6760 passed 1 of 1.

**Cause.** `createUserProfile` (internal/cli/setup/login.go) keeps `positions-v1`, whose entries name no federation.
Each call now declares the old index, and `CheckSoleVoter` refuses it.

**Siblings.** By reading: with several voters nothing is refused, but the old positions hide the profile's own writes
from `recordPositions`, and are sent with each lookup.

**Fix.** `profile.Create` deletes the positions unless it replaces a profile of the same federation.

**Test.** `TestReplacedProfileKeepsPositionsOnlyInItsFederation`, which fails without the fix, and
`test/reproductions/hang/replaced_profile_is_refused_by_new_federation.py`.
