"""G3, P147: metadata that a core keeps on spare disks survives `disk remove --config` and a restart.

Both metadata disks of a single site have failed. Trigger: the two disks with its mirror are removed, and stay mounted.
With --control, no disk is removed.
"""
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=1) as federation:
        directory = federation.get_site_directory("site01")
        time.sleep(6)
        for name in ("metadata1", "metadata2"):
            federation.inject_fault("wipe-disk", "site01", name)
            (directory / name).rename(federation.work_directory / name)
            (directory / name).touch()
            time.sleep(10)
        for disk in [] if IS_CONTROL else federation.sites["site01"]["disks"][:2]:
            federation.run_command("disk", "remove", disk["id"], "--config", directory / "config/store.toml", site="site01", role="admin")
            time.sleep(7)
        federation.run_command("project", "create", "later", site="site01")
        federation.inject_fault("kill", "site01-core")
        federation.inject_fault("start", "site01-core")
        result = federation.run_command("ls", "later:", "--timeout", "12s", site="site01", check=False)
        check_promise(result.returncode == 0, f"ls exited with code {result.returncode}: {result.stderr[-200:]!r}; {federation.read_log('site01-core')[-900:]}")


run_reproduction(run_scenario)
