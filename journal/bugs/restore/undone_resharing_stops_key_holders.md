# Key holders stop for good once a restore that reshared the key is undone

**Found by** an independent test of the operator's tools (a model).

**Symptom.** Five of nine sites restored by mistake and reshared. After their return only four holders proved a share,
and `protect` exited with code 4.

**Cause.** A holder ignores a key state that predates its newest share, and the undone history's epoch exceeds every
real one. It therefore neither reported its missing share nor joined a resharing.

**Fix.** Shares of the history that the gateway has abandoned do not count for that comparison. They are kept, since
their holders may have erased the earlier ones.

**A suspected limit that does not exist.** From reading, the key seemed lost if fewer than a threshold of sites stayed
out of that resharing, because only a restore adopts an epoch of another history. With 13 sites, nine restored, reshared
and erased their earlier shares, which left four shares for a threshold of five. After the undoing, the earlier file was
readable, `protect` exited 0, and all 13 proved shares of a new epoch. No adoption is needed: `Evidence.SelectEpoch`
takes any epoch of the key that has a threshold of proofs as the source of a resharing. One always has, since holders
erase only after threshold + 2 proofs.

**Tests.** `TestHoldersJoinNoAttemptThatRepeatsAnActivatedEpoch`,
`test/reproductions/hang/undone_resharing_stops_key_holders.py`, and `undone_resharing_leaves_too_few_shares.py` beside it.
