"""P32, P30: `protect PROJECT:` cancels a release, also after the published directory was deleted.

The project has a symbolic link, one path has a narrower region, and `unprotect` has released another file.
Trigger: the published directory no longer exists. With --control, it is only empty.
"""
import shutil

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['north'] * (number <= 4)}"


def run_scenario() -> None:
    with start_federation(5, 'round_trip_ms = 4\nretention_period = "10s"', get_site_settings) as federation:
        root = federation.write_files("survey", {"patients/scan": b"restricted", "table": b"version 1"})
        (root / "latest").symlink_to("table")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:patients", "--region", "north", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:", site="site01")
        federation.run_command("protect", "study:", site="site01")
        shutil.rmtree(root)
        if IS_CONTROL:
            root.mkdir()
        federation.run_command("unprotect", "survey:table", site="site01")
        protection = federation.run_command("protect", "study:", site="site01", check=False)

        def read_item() -> bytes:
            return federation.run_command("cat", "study:survey/table", "--timeout", "10s", site="site01", check=False).stdout

        assert read_item() == b"version 1", "the copy was deleted before the protect"
        check_promise(
            not wait_until(lambda: read_item() != b"version 1", 25, 2),
            f"the copy was readable, but protect exited with code {protection.returncode}, and it was deleted: {protection.stderr!r}")


run_reproduction(run_scenario)
