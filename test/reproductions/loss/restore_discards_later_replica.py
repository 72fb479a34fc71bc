"""G3, P137: `core restore` does not discard confirmed copies that a surviving replica still records.

Trigger: the backup predates a `protect`. The restoring site's replica, and those of two stopped cores whose gateways
run, have that copy. With --control, those two cores run.
"""
import os
import shutil
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation() as federation:
        def save_collection(name: str) -> bytes:
            content = os.urandom(300_000)
            root = federation.write_files(name, {"a": content})
            federation.run_command("publish", root, "--name", name, site="site01")
            federation.run_command("protect", f"{name}:", site="site01")
            shutil.rmtree(root)
            return content

        def reset_core(site: str) -> None:
            federation.inject_fault("kill", f"{site}-core")
            federation.run_command("core", "reset", "--config", federation.get_site_directory(site) / "config" / "core.toml")

        save_collection("earlier")
        backup_path = federation.work_directory / "metadata.backup"
        federation.run_command("core", "backup", backup_path, site="site01", role="admin")
        content = save_collection("later")
        federation.run_command("fsck", site="site01", role="admin")  # Every replica has caught up.
        for site in sorted(federation.sites)[3 if IS_CONTROL else 1:]:
            federation.inject_fault("kill", f"{site}-core")
        reset_core("site01")
        if IS_CONTROL:
            time.sleep(6)  # The running cores notice the loss of the majority.
        result = federation.run_command(
            "core", "restore", backup_path, "--config", federation.get_site_directory("site01") / "config" / "core.toml", check=False)
        if result.returncode:
            print(result.stderr.decode())
            return
        for site in sorted(federation.sites):
            if site != "site01":
                reset_core(site)
            federation.inject_fault("start", f"{site}-core")
        federation.run_command("cat", "earlier:a", "--snapshot", 1, site="site01")
        read = federation.run_command("cat", "later:a", "--snapshot", 1, "--timeout", "15s", site="site01", check=False)
        check_promise(
            read.stdout == content,
            f"core restore exited 0 without any flag, although seven replicas had the copy; cat says {read.stderr!r}")


run_reproduction(run_scenario)
