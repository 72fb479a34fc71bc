# Simultaneous protects use one store of each site

**Found** by the [run on 252 machines](../../decisions/many-owners.md), on 359f116d. After 333 s, 7 of 2,016 protects had ended, where the links
allow all in 272 s. One of a site's 18 stores held 52 to 89% of its new bytes, and the disks of some were nearly full. The median store had none.

**Cause.** A planner took the emptiest store of each site. All jobs reserved their stripes within seconds, from views that lacked
each other's reservations, and so all took the same store. Sites have alternatives that the state machine chooses from, and disks have noise; stores had neither.
The earlier run of 3 TB hid it, because its jobs started one after another.

**Fix.** `drawStore` adds noise of half the gap that rebalancing leaves, two percentage points, to each store's fill.
Alternatives for stores would be exact, but would multiply a reservation's size by their number.

**Cost.** Stores of a site differ by up to two points more, and a burst is spread only randomly: 80 groups for each store vary by about 9.

**Tests.** `TestConcurrentReservationsSpreadOverTheStoresOfASite`, `TestStoresOfUnequalSizesFillWithoutRebalancing`.

The same run's cores spent 29% of their time in `ListRepairs`: each log entry woke the poll of each of the site's stores, and each decoded the
table of 2,520 disks. They now share one table for each entry. `Apply` still decodes its own, which was 13%.
