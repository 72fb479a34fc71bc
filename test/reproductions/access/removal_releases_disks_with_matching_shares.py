"""P104: two disks for which `disk remove` has exited with code 0 do not combine.

Two disks become read-only, and are later removed with `disk remove --config`. Trigger: both fail between two checks of
the gateway. With --control, they fail 15 s apart. The script runs itself again in a private mount namespace.
"""
from read_only_disks import run_in_mount_namespace

run_in_mount_namespace(runs_removal=True)
