# Many expiries at one time are late, and stall all reads

**Found by** an independent test.

**How it showed.** With 12,000 expiries, a grant worked 12 s too long. With 256 guests and 64 groups, 512 expiries stalled every
authorization for a minute.

**Cause.** The leader logged 1,024 expiries a second, and each checked every guest of its project.

**Fix.** A pass repeats the command until nothing is due. From version 5 on, the command checks only the guests of the users, and
of the projects of the groups, whose grants end, once each. It takes no further expiry once it has 256 guests to check.

**Cost.** Each further 1,024 simultaneous expiries still take one commit.

**Tests.** `TestOnePassLogsEveryExpiryThatIsDue`, `TestExpiriesCheckEachGuestOnce`, and the scripts
`many_expiries_delay_end_of_access.py` and `grant_expiry_stalls_all_reads.py`.
