"""P34: a `protect PROJECT: --region` that is refused for its region cancels no release."""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['north'] * (number <= 4) + ['east'] * (number >= 3)}"


def run_scenario() -> None:
    with start_federation(get_site_settings=get_site_settings) as federation:
        federation.run_command("publish", federation.write_files("survey", {"table": b"results"}), "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:table", site="site01")
        federation.run_command("protect", "study:", "--region", "north", site="site01")
        federation.run_command("unprotect", "survey:", site="site01")
        target = "survey:" if IS_CONTROL else "study:"
        result = federation.run_command("protect", target, "--region", "east", "--timeout", "10s", site="site01", check=False)
        entry = federation.run_json("stat", "survey:table", site="site01")
        summary = f"protect exited with code {result.returncode}: {result.stderr!r}; stat gives {entry}"
        print(summary)
        check_promise(result.returncode == 0 or "delete_after" in entry, "the protect failed, and cancelled the release")


run_reproduction(run_scenario)
