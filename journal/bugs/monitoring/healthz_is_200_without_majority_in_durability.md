# `/healthz` is 200 while `durability` has no majority

**Found by** an independent test (a model): `healthz_is_200_without_majority_in_durability`. `protect` exited 4, and all three running cores answered `ok`.

**Cause.** The check covered only `access`, although each group has its own voters.

**Fix.** It covers every group, and names the stale ones.

**Cost.** A core that is still copying a group is unhealthy until that copy is current.

**Test.** `TestHealthCoversEveryGroup`.
