# A site's admitted fetches run on a few of its machines

**Found by** the full-size benchmark: 14 sites, each with 16 machines of 150 Mbit/s and nine fetches on each machine.

**Symptom.** A quarter of the machines had no admitted fetch while others had five. Downlinks averaged 65 Mbit/s.

**Cause.** The core ordered waiting downloads by arrival, owner and source, and the jobs of one machine arrive together.

**Fix.** Each admitted download on the same machine defers a waiting one by a minute in that order. The first slots still go to the first arrivals.

**Cost.** A download on a busy machine may be passed by later ones on idle machines.

**Test.** `TestMachinesWithTheFewestDownloadsComeFirst`.
