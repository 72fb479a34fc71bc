"""P30, P45: `protect PROJECT: --region R` exits 0 only if no data of another owner's files is stored outside R.

Trigger: the owner's narrowing has moved the copy, but a store outside R is down and keeps its fragments.
With --control, it runs.
"""
import os

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['union'] * (number <= 6) + ['north'] * (number <= 4)}"


def run_scenario() -> None:
    with start_federation(get_site_settings=get_site_settings) as federation:
        federation.run_command("publish", federation.write_files("survey", {"a": os.urandom(100_000)}), "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:", site="site01")
        federation.run_command("grant", "study", "researcher@site02", "--role", "manager", site="site01")
        outside_sites = ["site05", "site06", "site07"]
        stopped_sites = [site for site in outside_sites if list(federation.get_site_directory(site).glob("*/fragments/*/*"))][:1]
        assert stopped_sites, "no fragment is outside the region"
        if not IS_CONTROL:
            federation.inject_fault("kill", f"{stopped_sites[0]}-store")
        federation.run_command("protect", "survey:", "--region", "north", "--timeout", "20s", site="site01", check=IS_CONTROL)
        assert federation.run_json("stat", "survey:a", site="site01")["region"] == "north"
        result = federation.run_command("protect", "study:", "--region", "north", site="site02", check=False)
        check_promise(result.returncode == (0 if IS_CONTROL else 4), f"the manager's protect exited with code {result.returncode}")


run_reproduction(run_scenario)
