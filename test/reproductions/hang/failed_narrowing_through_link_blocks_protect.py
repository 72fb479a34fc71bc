"""P40, P156: protect refuses only a write without a legal placement.

run1 is confirmed in south, and current -> run1.
Trigger: `protect survey:current/patients --region north` exits 3, "does not exist". With --control it is not run.
"""

import os

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['north'] * (number <= 4) + ['south'] * (number >= 4)}"


def run_scenario() -> None:
    with start_federation(get_site_settings=get_site_settings) as federation:
        root = federation.write_files("survey", {"run1/patients/old": os.urandom(1000)})
        (root / "current").symlink_to("run1")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:run1", "--region", "south", site="site01")
        if not IS_CONTROL:
            mistake = federation.run_command("protect", "survey:current/patients", "--region", "north", site="site01", check=False)
            assert mistake.returncode != 0
        federation.write_files("survey", {"run1/patients/new": os.urandom(1000)})
        results = [
            federation.run_command("protect", *arguments, site="site01", check=False)
            for arguments in (["survey:run1", "--region", "south"], ["survey:"])
        ]
        exit_codes = [result.returncode for result in results]
        check_promise(exit_codes == [0, 0], f"later protects exited with {exit_codes}: {results[-1].stderr!r}")


run_reproduction(run_scenario)
