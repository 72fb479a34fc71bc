"""P46, P158, B30: the target of a new link in a narrowed path moves into its region, also after an interruption.

The target already has a copy in the wider region. Trigger: the first `protect` of the link times out, because stores are
down, and is repeated once they are back. With --control, only the second one runs.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['north'] * (number <= 4)}"


def run_scenario() -> None:
    with start_federation(site_count=6, get_site_settings=get_site_settings) as federation:
        federation.run_command("project", "create", "study", site="site01")
        for name in ("direct", "pinned"):
            root = federation.write_files(name, {"patients/README": b"restricted", "objects/scan": b"scan"})
            federation.run_command("publish", root, "--name", name, site="site01")
            federation.run_command("protect", f"{name}:patients", "--region", "north", site="site01")
            federation.run_command("protect", f"{name}:objects", site="site01")
            (root / "patients/scan").symlink_to("../objects/scan")
        federation.run_command("project", "add", "study", "pinned:", site="site01")
        operands = ("direct:patients", "study:")
        if not IS_CONTROL:
            for number in range(3, 7):
                federation.inject_fault("kill", f"site0{number}-store")
            for operand in operands:
                assert federation.run_command("protect", operand, "--timeout", "2s", site="site01", check=False).returncode
            for number in range(3, 7):
                federation.inject_fault("start", f"site0{number}-store")

        for operand in operands:
            assert wait_until(lambda: federation.run_command("protect", operand, site="site01", check=False).returncode == 0, 90)

        regions = {federation.run_json("stat", f"{name}:objects/scan", site="site01")["region"] for name in ("direct", "pinned")}
        check_promise(regions == {"north"}, f"protect exited with code 0, and the targets have regions {regions}")


run_reproduction(run_scenario)
