# `project add --confirm-withheld` succeeds at a core that lacks it

**Found by** an independent test (a model): `confirm_withheld_succeeds_at_earlier_core`. A core of 6960906 confirmed nothing, and the client printed a count. `grant --with-snapshots` and `project update` also exited 0, `restore status` exited 1, and `stat` called a saved directory not durable.

**Cause.** That core ignores the new fields of a request, and has no totals.

**Fix.** The client requires federation version 4 for the first two, and for an update of a project with another owner's collection. `restore` exits 4, and `stat` omits what the core does not tell.
An acknowledgement in the reply would not do alone, since cores of 359f116d have the features and would not send it.

**Cost.** While version 3 is active, those commands exit 4 at an upgraded core too.

**Test.** `TestRequestsThatACoreOfVersion3IgnoresFail`.
