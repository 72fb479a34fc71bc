# A copy that was released under clocks that were ahead gets no retention period after its hold

**Found by** an independent test of the fix of [release_keeps_date_of_wrong_clock](release_keeps_date_of_wrong_clock.md)
(a model). That fix caused it.

**How it showed.** A copy was released with all clocks 3 hours ahead, and a tag held it after their correction. With a
retention period of 40 s, it was deleted 12 s after the tag.

**Cause.** The end of a hold renews a pending release only if that is due too early. A far date stayed, so the cores went
on measuring from before the hold.

**Fix.** The end of a hold sets `keep_until_ns` of every released copy, and a measured period deletes nothing before that
time. A new date for the release was rejected: it must be no lower than the old one and equal to no other.

**Cost.** Such a copy stays for up to two periods after its hold. If the hold also ends while the clocks are ahead, it
stays until the far date.

**Tests.** `TestCopyWithAFutureReleaseOutlivesItsHoldByTheRetentionPeriod`, and the script of this name in
`test/reproductions/loss`.
