"""P86, G2: `audit` exits 0 only with all authorized reads, and otherwise reports the loss.

Trigger: a site that has no other site as a witness returns from an older image of all its disks.
With --control the federation has a second site.
"""
import shutil
import subprocess

from harness import IS_CONTROL, CommandResult, check_promise, run_reproduction, start_federation, wait_until


def run_scenario() -> None:
    with start_federation(site_count=2 if IS_CONTROL else 1) as federation:
        federation.run_command("publish", federation.write_files("survey", {"a": b"content"}), "--name", "survey", site="site01")
        site_directory, image_directory = federation.get_site_directory("site01"), federation.work_directory / "image"
        federation.inject_fault("kill", "site01")
        subprocess.run(["cp", "-a", site_directory, image_directory], check=True)
        federation.inject_fault("start", "site01")
        federation.run_command("cat", "survey:a", site="site01")
        federation.inject_fault("kill", "site01")
        shutil.rmtree(site_directory)
        image_directory.rename(site_directory)
        federation.inject_fault("start", "site01")

        def run_audit() -> CommandResult:
            return federation.run_command("audit", "survey", "--json", site="site01", check=False)

        wait_until(lambda: run_audit().returncode != 4, 60)
        result = run_audit()
        check_promise(result.returncode != 0 or b"read-origin" in result.stdout, "audit exited with code 0 without the read")


run_reproduction(run_scenario)
