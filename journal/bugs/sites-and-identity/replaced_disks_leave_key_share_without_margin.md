# After `disk replace` to new paths, the promised failure destroys the federation key

**Found by** an independent test of stores and repair (a model).

**How it showed.** Three of seven sites replaced each fragment disk with one at a new path. `protect` and `fsck` exited
0. After the loss of two sites and one metadata disk at every other, those gateways could not open their sealed files,
and 2 of 7 key holders remained.

**Cause.** The gateway's `spare_directories` still named the old paths, so only its two metadata disks had shares of the
sealing key. `Seal` counted configured directories, not working ones, and kept the files sealed, so both disks were
required.

**Fix.** `Seal` writes whole copies whenever fewer than three directories hold a share. That also covers removed stores
and moved disks. `disk add` and `disk replace` add a new path to the spares of the nodes whose configuration is beside
the store's, and a running gateway reads them every 5 s, so its files normally stay sealed. Excluding such holders from
the margin was rejected: it would refuse new copies and still lose the earlier ones.

**Cost.** While a gateway has only two working disks, either yields its secrets. `status` warns of that.

**Test.** `TestFilesSurviveAnotherLossAfterAllSparesAreUnmounted` and
`TestAddedDiskBecomesASpareOfTheNodesThatUseTheStoreDisks`.
