"""P46, B30: a confirmed region binds later versions of a file beneath the path, without the flag.

Trigger: two published links lead into an object directory, and the agent cannot read their directory during a `protect` of
one target and one of the whole collection. With --control, it can.
"""
import ctypes
import os

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

PR_CAPBSET_DROP, CAP_DAC_OVERRIDE, CAP_DAC_READ_SEARCH = 24, 1, 2


def drop_permission_overrides() -> None:
    """Make file modes apply to the child processes of root."""
    for capability in (CAP_DAC_OVERRIDE, CAP_DAC_READ_SEARCH):
        if os.geteuid() == 0 and ctypes.CDLL(None).prctl(PR_CAPBSET_DROP, capability, 0, 0, 0):
            raise RuntimeError(f"PR_CAPBSET_DROP failed for capability {capability}")


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['north'] * (number <= 4)}"


def run_scenario() -> None:
    drop_permission_overrides()
    with start_federation(site_count=6, get_site_settings=get_site_settings) as federation:
        root = federation.write_files("survey", {"patients/README": b"restricted", "objects/first": b"first"})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:patients", "--region", "north", site="site01")
        federation.write_files("survey", {"objects/second": os.urandom(2_000_000)})
        (root / "patients/scan").symlink_to("../objects/second")
        federation.write_files("survey", {"objects/third": os.urandom(1000), "patients/a/b/README": b"restricted"})
        (root / "patients/a/b/scan").symlink_to("../../../objects/third")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        if not IS_CONTROL:
            (root / "patients").chmod(0)

        federation.run_command("protect", "survey:objects/second", site="site01")
        federation.run_command("protect", "survey:", site="site01", check=IS_CONTROL)

        (root / "patients").chmod(0o755)
        regions = [federation.run_json("stat", f"survey:objects/{name}", site="site01")["region"] for name in ("second", "third")]
        check_promise(regions == ["north", "north"], f"the targets were saved in {regions}")


run_reproduction(run_scenario)
