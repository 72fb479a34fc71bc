"""P64, past its stated limit: an agent neither indexes nor serves a fedstore credential.

Trigger: the owner's profile is in a tar.xz file. With --control, it is a tar.gz.
"""
import os
import tarfile

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=2) as federation:
        root = federation.write_files("lab", {"data": os.urandom(3000)})
        with tarfile.open(root / "home.archive", "w:gz" if IS_CONTROL else "w:xz") as archive:
            archive.add(root / "data", "data")
            archive.add(federation.sites["site01"]["user_profile"], "profile")
        federation.run_command("publish", root, "--name", "lab", site="site01")
        federation.run_command("cat", "lab:data", site="site01")
        result = federation.run_command("cat", "lab:home.archive", site="site01", check=False)
        check_promise(result.returncode != 0, "the agent serves an archive with the owner's profile")


run_reproduction(run_scenario)
