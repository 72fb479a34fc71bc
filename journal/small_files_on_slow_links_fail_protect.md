# Resent proposals saturate the leader's slow uplink, and a protect fails

**Found by** an independent test of size and load (a model).

**Trigger.** plain use. 14 sites on links of 20 to 50 Mbit/s each protect 8,000 files of 1 KB.

**Expected.** every protect succeeds.

**Got.** protects exit 4, "no progress for 1m0s". One site had sent 259 to 373 MB, and the others 17 MB. Grants took
up to 17 s, and were then visible in time.

**Runs.** 2 of 2; 1 control at 1,000 Mbit/s passed in 37 s, so CPU is not the cause. With seven sites at 20 Mbit/s
and 16,000 to 30,000 files, 3 of 5.

**Probable cause.** internal/consensus/protocol/proposal.go:150 resends every pending command after 2 s without an
outcome, over a healthy stream. `receiveCommand` appends and replicates each duplicate. Confirmed by one run on
seven sites: with `retransmitTicks` 4000, 20,000 files succeed in 45 s and the leader sends 103 MB, against 243 MB
in the unpatched run that finished, and 88 MB in the control.

**Same mistake elsewhere.** all groups share this code.

**Status: open.** No fix has been tried yet. Suggested: resend only after a reported loss or a new term, and let the
leader drop sequences that it has appended.

**Test.** `test/reproductions/hang/small_files_on_slow_links_fail_protect.py`, an expected failure.
