# One discarded metadata disk acts as its site's core

**Found by** a review of the manual's limits (a model).

**How it showed.** While a site's core was stopped, a core started from only a replaced metadata disk, and received
later metadata.

**Cause.** The credentials of a core and a store were whole on each of three disks.

**A wrong argument.** This file used to say that sealing them would keep a core with one surviving disk from starting.
That overlooked the spares: three whole copies survive any two losses, and so does a key that any two of four disks yield.

**Fix.** From version 3, a core and a store seal their credentials as a gateway does, once they have four working disks,
so that two remain after the loss of both metadata disks. Their other small files stay in the clear, and on three disks:
a store's progress would otherwise be synced to every disk.

**Cost.** A core whose fragment disks are all absent needs both metadata disks to start.

**Sibling, from reading.** A node opened its state twice, and the copy behind its cached directory kept the first sealing
key. After a replacement of that key, a gateway would have written `AbandonHistory`'s record under a key without shares.
A node now opens it once. This has no test.

**Still open.** With fewer working disks the copies are whole, and no fix keeps the other promises. Two histories give the
other sites the same messages from the same bytes: a core starts from one disk that was discarded, or from the only one
that it has left, and the second must rejoin. Replacing the key when a disk is replaced fails likewise: a site that
returns from an older image has the revoked key, and must rejoin without an operator. Disks that left before version 3
have whole copies too.

**Tests.** `TestSecretsOfOneSite/credentials_are_split`, `TestSecretNameIsSealedOnlyWithTwoSpares`, and
`test/reproductions/access/discarded_disk_acts_as_core.py`. `TestLimitOneDiskYieldsTheSecretNameUntilAFourthIsAdded`
tests this limit of the [trust model](../../../docs/promises.md#discarded-disks).
