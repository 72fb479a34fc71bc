# Key holders stop for good once a restore that reshared the key is undone

**Found by** an independent test of the operator's tools (a model).

**Symptom.** Five of nine sites restored by mistake and reshared. After their return only four holders proved a share,
and `protect` exited with code 4.

**Cause.** A holder ignores a key state that predates its newest share, and the undone history's epoch exceeds every
real one. It therefore neither reported its missing share nor joined a resharing.

**Fix.** Shares of the history that the gateway has abandoned do not count for that comparison. They are kept, since
their holders may have erased the earlier ones.

**Limit, from reading.** If fewer than a threshold of sites stayed out of that resharing, the surviving history cannot
use the key, because only a restore adopts an epoch of another history.

**Tests.** `TestHoldersJoinNoAttemptThatRepeatsAnActivatedEpoch`,
`test/reproductions/hang/undone_resharing_stops_key_holders.py`.
