"""B27, P73, P137: without --allow-unknown-restrictions, `core restore` refuses if a gateway has seen a later commit than every replica.

site04 and site05 are cut off during a `project remove`. The other three cores then fail, and site03 returns from an earlier
image of its disks. The gateway of site01 has seen the removal, and still runs.
Trigger: that gateway is paused for 3 s after the failure. With --control, it is not.
"""
import shutil
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

PAUSE_SECONDS = 3


def run_scenario() -> None:
    with start_federation(5) as federation:
        federation.run_command("publish", federation.write_files("survey", {"patients": b"secret"}), "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        federation.run_command("project", "create", "study", site="site05")
        federation.run_command("grant", "study", "researcher@site01", "--role", "manager", site="site05")
        federation.run_command("project", "add", "study", "survey:", site="site01")
        time.sleep(5)
        site_directory, image_directory = federation.get_site_directory("site03"), federation.work_directory / "image"
        core_paths = [path.relative_to(site_directory) for path in site_directory.glob("*/core")]
        federation.inject_fault("pause", "site03-core")
        for path in core_paths:
            shutil.copytree(site_directory / path, image_directory / path)
        federation.inject_fault("resume", "site03-core")
        federation.inject_fault("partition", "site04,site05")
        federation.run_command("project", "remove", "study", "survey/patients", site="site01")
        time.sleep(1)
        for node in ("site01-core", "site02", "site03"):
            federation.inject_fault("kill", node)
        for path in core_paths:
            shutil.rmtree(site_directory / path)
            shutil.copytree(image_directory / path, site_directory / path)
        if not IS_CONTROL:
            federation.inject_fault("pause", "site01-gateway")
            time.sleep(PAUSE_SECONDS)
            federation.inject_fault("resume", "site01-gateway")

        backup_path = federation.work_directory / "survivor.backup"
        federation.run_command("core", "backup", backup_path, "--allow-stale", site="site04", role="admin")
        for site in ("site04", "site05"):  # The simulator's heal would deliver held entries of the failed cores.
            federation.inject_fault("kill", f"{site}-core")
        federation.inject_fault("heal")
        for role in ("gateway", "store"):
            federation.inject_fault("start", f"site03-{role}")
        for site in ("site03", "site05", "site04"):
            config_path = federation.get_site_directory(site) / "config/core.toml"
            if site == "site04":
                time.sleep(5)
                federation.run_command("core", "reset", "--config", config_path)
                result = federation.run_command("core", "restore", backup_path, "--config", config_path, "--without-site", "site01,site02", check=False)
                print(f"core restore exited with code {result.returncode}: {result.stdout!r} {result.stderr!r}")
                if b"--allow-data-loss" in result.stderr:
                    return
                result.check_returncode()
            federation.inject_fault("start", f"{site}-core")
        for site in ("site03", "site05"):
            federation.inject_fault("kill", f"{site}-core")
            federation.run_command("core", "reset", "--config", federation.get_site_directory(site) / "config/core.toml")
            federation.inject_fault("start", f"{site}-core")
        time.sleep(8)
        grant = federation.run_command("grant", "study", "researcher@site04", site="site05", check=False)
        read = federation.run_command("cat", "study:survey/patients", "--timeout", "30s", site="site04", check=False)
        print(f"grant: {grant.stderr!r}; cat: {read.stderr!r}")
        check_promise(not read.stdout, f"the restore gave no warning, and cat of the removed file returns {read.stdout!r}")


run_reproduction(run_scenario)
