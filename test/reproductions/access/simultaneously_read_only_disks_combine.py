"""P104: disks of a gateway that are discarded at different times do not combine.

Two disks become read-only, and are discarded before any `disk remove`. Trigger: both fail between two checks of
the gateway. With --control, they fail 15 s apart. The script runs itself again in a private mount namespace.
"""
from read_only_disks import run_in_mount_namespace

run_in_mount_namespace(runs_removal=False)
