# Damage in different rows makes a decodable copy unreadable

**Found by** an independent test: `damage_in_adjacent_rows_makes_copy_unreadable`. One site was lost, and two others each had a
lost disk and 32 KiB of bad sectors, in rows 5 and 6. No row had lost three groups, but neither `cat` nor a repair succeeded.

**Cause.** A reader dropped a group for the rest of the stripe at its first failure, and a repair dropped it for a chunk of 1 MiB.

**Fix.** A store marks the failure of one row as a `transport.RangeError`, and a response that breaks off counts as one too. A chunk
that is short of groups is then repeated one row at a time, with every group that has failed only in that way. A repair also reads the
group that it replaces, whose other rows may be the only ones left.

Retrying every failed group was rejected: a store without a core answers only after a timeout, which each row would pay again.

**Cost.** One response header. A stripe in this state is read with one round trip for each row of a chunk. Stores of earlier releases do not
send the mark, so their group is dropped if the first row of a request is damaged.

**Tests.** `TestEveryDecodableRangeIsDelivered` compares reads under seeded damage with a reference decoder.
`TestDecodeUsesTheIntactRowsOfDamagedGroups`, `TestUnreadableRowIsARangeError`.
