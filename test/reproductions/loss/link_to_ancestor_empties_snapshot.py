"""P26, P23: a path that cannot be saved fails alone, and the other files stay in the snapshot.

Trigger: a restricted directory gets a symbolic link to the collection's root, and another directory has an
unrelated region. With --control, the link leads to a neighbouring file. Any exit code of `protect` is accepted.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['north'] * (number <= 4) + ['east'] * (number >= 3)}"


def run_scenario() -> None:
    with start_federation(site_count=6, get_site_settings=get_site_settings) as federation:
        root = federation.write_files("survey", {"n/a": b"north", "e/a": b"east", "public/old": b"old"})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:n", "--region", "north", site="site01")
        federation.run_command("protect", "survey:e", "--region", "east", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        (root / "n/link").symlink_to("a" if IS_CONTROL else "..")
        federation.write_files("survey", {"public/new": b"new"})

        result = federation.run_command("protect", "survey:", site="site01", check=False)

        snapshot = federation.list_rows("snapshot", "list", "survey", site="site01")[-1]
        missing_paths = [
            path
            for path in ("n/a", "e/a", "public/old", "public/new")
            if federation.run_command("cat", f"survey:{path}", "--snapshot", snapshot["id"], site="site01", check=False).returncode
        ]
        check_promise(not missing_paths, f"protect exited with code {result.returncode}, and {missing_paths} are missing from {snapshot}")


run_reproduction(run_scenario)
