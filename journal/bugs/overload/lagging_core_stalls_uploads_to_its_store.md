# A lagging core stalls every upload to its site

**Found by** a run with 2,016 simultaneous owners on 14 machines, two of which had half the CPU speed (a model).

**How it showed.** Writers moved 2,658 groups, 2,316 of them away from those two sites, and sent 1.42 times the needed bytes. The two cores used 2.3 CPUs while none of their own jobs ended.

**Cause.** A store reads an upload's reservation from its own core, and waited for as long as that core kept applying entries. Each commit that waited there polled every store's state 20 times a second.
Both causes are from reading the code.

**Fix.** After a second, the store also asks another core. Polls slow down from 50 to 400 ms as a wait lasts; that gain was not measured.
With one core stopped for 99% of the time, and 120 jobs at three sites, 0 groups were moved instead of 30 (one run each; leaders changed in the earlier one).
Waiting longer before a move was not built: a core that lags throughout would make all jobs move their groups at the end, outside admission.

**Test.** `TestStoreAsksAnotherCoreWhileItsOwnLags`.

**Cost.** One call to another site for each lookup while the core lags. A commit that has waited 3 s for a failed node notices its end up to 0.4 s later.
