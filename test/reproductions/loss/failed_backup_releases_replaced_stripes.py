"""P36, P137, G3: a compaction keeps the stripes that the last successful `core backup` needs.

Trigger: a later `core backup` fails, because its file cannot grow. With --control, that run is omitted.
"""
import os
import resource
import shutil
import subprocess

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(5) as federation:
        contents = {f"file{number}": os.urandom(50_000) for number in range(4)}
        root = federation.write_files("survey", {"file0": contents["file0"]})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        for name, content in contents.items():
            federation.write_files("survey", {name: content})
            federation.run_command("protect", "survey:", site="site01")
        backup_path = federation.work_directory / "backup"
        federation.run_command("core", "backup", backup_path, site="site01", role="admin")
        federation.run_command("compact", "survey", "--timeout", "10s", site="site01", check=False)
        if not IS_CONTROL:
            failed = subprocess.run(
                [federation.binary, "--profile", federation.sites["site01"]["admin_profile"], "core", "backup", f"{backup_path}2"],
                preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (1024, 1024)), capture_output=True, check=False)
            if failed.returncode == 0:
                raise RuntimeError("the second backup succeeded")
        federation.run_command("compact", "survey", "--timeout", "10s", site="site01", check=False)
        shutil.rmtree(root)

        config_paths = {site: federation.get_site_directory(site) / "config" / "core.toml" for site in sorted(federation.sites)}
        for site in config_paths:
            federation.inject_fault("kill", f"{site}-core")
        for site, config_path in config_paths.items():
            federation.run_command("core", "reset", "--config", config_path)
            if site == "site01":
                federation.run_command("core", "restore", backup_path, "--config", config_path, "--source-only", "--allow-data-loss")
            federation.inject_fault("start", f"{site}-core")
        result = federation.run_command("cat", "survey:file0", "--snapshot", 1, "--timeout", "10s", site="site01", check=False)
        check_promise(result.stdout == contents["file0"], f"a file of the only exported backup is lost: {result.stderr[:300]!r}")


run_reproduction(run_scenario)
