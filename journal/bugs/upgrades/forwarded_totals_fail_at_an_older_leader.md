# `ls -l` fails if its totals are forwarded to a leader of 6960906

**Found by** a review of the deleted tests (a model). It was not run on a federation.

**Trigger.** During a rolling upgrade, an upgraded replica lags and forwards `GetTotals` to a leader of 6960906.

**Expected.** The listing without totals, as from a core of 6960906.

**Got.** By reading: the replica turns "unimplemented" into exit code 1.

**Cause.** 9cf22513 deleted `convertForwardedError` with the fallbacks for versions 1 and 2, but a new forwarded method needs it too.

**Same mistake elsewhere.** No other forwarded method is new.

**Fix and test.** The function and `TestCallerLearnsThatAnOlderLeaderLacksTheMethod` are back.
