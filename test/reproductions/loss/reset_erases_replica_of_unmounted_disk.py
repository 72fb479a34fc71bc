"""P142: `core reset` moves a core's metadata aside, and, as its help says, "no metadata is deleted".

The cores are stopped, and one metadata disk of a site has failed and is replaced. Trigger: the other one is not mounted
during `core reset`. With --control, it is. It is mounted before the core starts, and must still have the replica.
"""
import os
import shutil

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

SITE = "site01"


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        directory, unmounted = federation.get_site_directory(SITE), federation.work_directory / "unmounted"
        root = federation.write_files("survey", {"file": os.urandom(1 << 20)})
        federation.run_command("publish", root, "--name", "confirmed-survey", site=SITE)
        federation.run_command("protect", "confirmed-survey:", site=SITE)
        for site in federation.sites:
            federation.inject_fault("kill", site)

        def has_collection() -> bool:
            try:
                return any(b"confirmed-survey" in path.read_bytes() for path in directory.glob("*/core/raft*/*/*") if path.is_file())
            except FileNotFoundError:
                return True

        shutil.rmtree(directory / "metadata2")
        (directory / "metadata2").mkdir()
        assert has_collection(), "metadata1 lacks the collection's name before the reset"
        if not IS_CONTROL:
            (directory / "metadata1").rename(unmounted)
            (directory / "metadata1").mkdir()
        reset = federation.run_command("core", "reset", "--config", directory / "config/core.toml")
        if not IS_CONTROL:
            shutil.rmtree(directory / "metadata1")
            unmounted.rename(directory / "metadata1")
        federation.run_command("sim", "fault", "--dir", federation.sim_directory, "start", f"{SITE}-core", check=False)
        is_erased = wait_until(lambda: not has_collection(), 20)
        check_promise(not is_erased, f"core reset printed {reset.stdout!r}, and the core then erased the site's only replica")


run_reproduction(run_scenario)
