"""P101, P133, P20: once a mistaken restore is undone as the runbook says, the key opens copies and saves new ones.

Nine of 13 sites restore, so the four voters that stay out have fewer shares than the threshold of five.
Trigger: the nine reshare the key, and erase their earlier shares. With --control, they do not.
"""
from harness import run_reproduction
from undone_restore import check_undone_restore

run_reproduction(lambda: check_undone_restore(13))
