# A refused `protect` ran for 136 s with `--timeout 60s`

**Found by.** An independent test of the documented limits (a model).

**How it showed.** With one of five cores down, `protect` made three attempts of 45 s. With a shorter timeout it said
only "no progress".

**Cause.** Each attempt repeated its scan and upload, which reset the client's clock.

**Fix.** The stalls of attempts that get no further add up. Counting only work beyond the earlier attempts was rejected,
because a restarted agent must repeat a long scan. The agent also streams the core's last refusal.

**Cost.** A repeated attempt may be cut off after a quarter of the timeout without progress.

**Test.** `TestStallsOfAttemptsThatGetNoFurtherAddUp`.
