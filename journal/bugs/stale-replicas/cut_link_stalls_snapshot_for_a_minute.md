# A cut link stalls a Raft snapshot for a minute (open)

**Found by** a tester (a model).

**Symptom.** The link to a shard's leader is cut silently while a reset core receives its snapshot. The relay starts within seconds, but the core gets no vote for about a minute, during which five sites refuse every protect.

**Cause, inferred.** `SendSnapshot` accepts one stream for each group, and the dead one keeps `isReceiving` until its keepalive expires.

**Fix.** None is recorded.

**Test.** `test/knownissues/hang/cut_link_stalls_snapshot_for_a_minute.py`, which is expected to fail.
