"""P101, P133, P20: once a mistaken restore is undone as the runbook says, key shares and durable writes return.

Five of nine sites are partitioned from four voters, and restore. After the partition, their cores are reset.
Trigger: they have declared the four sites lost, so the mistaken history has reshared the key. With --control, they have not.
"""
from harness import run_reproduction
from undone_restore import check_undone_restore

run_reproduction(lambda: check_undone_restore(9))
