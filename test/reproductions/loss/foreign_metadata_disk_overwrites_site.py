"""G1, P145: a metadata disk of another federation destroys nothing.

Trigger: the site starts once with a newer federation's disk in place of its second metadata disk. With --control, that
path is absent.
"""
import shutil
import time

from harness import IS_CONTROL, check_promise, hash_tree, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(1) as federation, start_federation(1) as other:
        federation.run_command("publish", federation.write_files("survey", {"table": b"table"}), "--name", "survey", site="site01")
        federation.inject_fault("kill", "site01")
        other.inject_fault("kill", "site01")
        mount_point, foreign_disk = (each.get_site_directory("site01") / "metadata2" for each in (federation, other))
        own_disk = mount_point.rename(federation.work_directory / "own-disk")
        if not IS_CONTROL:
            shutil.copytree(foreign_disk, mount_point)
        federation.inject_fault("start", "site01")
        time.sleep(8)
        federation.inject_fault("kill", "site01")
        is_unchanged = IS_CONTROL or hash_tree(mount_point) == hash_tree(foreign_disk)
        shutil.rmtree(mount_point, ignore_errors=True)
        own_disk.rename(mount_point)
        federation.inject_fault("start", "site01")
        result = federation.run_command("ls", "survey:", "--timeout", "30s", site="site01", check=False)
        check_promise(b"table" in result.stdout, f"with its own disks again, the site answers {result.stderr!r}")
        check_promise(is_unchanged, "the other federation's disk was changed")


run_reproduction(run_scenario)
