"""P30, P157: `protect PROJECT:` saves the pinned versions, and a file that has changed fails alone.

Trigger: a pinned link in a narrowed path changes before it is saved, and the agent then loses its stat cache.
With --control, the cache stays.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation
from stat_cache import delete_stat_cache


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['north'] * (number <= 4)}"


def run_scenario() -> None:
    with start_federation(site_count=5, get_site_settings=get_site_settings) as federation:
        root = federation.write_files("survey", {"patients/README": b"restricted", "first": b"1", "second": b"2", "public": b"3"})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:patients", "--region", "north", site="site01")
        (root / "patients/scan").symlink_to("../first")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:", site="site01")
        (root / "patients/scan").unlink()
        (root / "patients/scan").symlink_to("../second")
        if not IS_CONTROL:
            delete_stat_cache(federation, "site01", "survey")

        result = federation.run_command("protect", "study:", site="site01", check=False)

        entry = federation.run_json("stat", "study:survey/public", site="site01")
        check_promise(entry.get("durable"), f"an unchanged file was not saved: {result.stderr!r}")


run_reproduction(run_scenario)
