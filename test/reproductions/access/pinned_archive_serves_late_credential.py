"""P64: an agent does not serve an archive with a credential, even if a project pinned it under cbb6760.

FEDSTORE_V2_BINARY names the binary of cbb6760. A member reads only the range that has the owner's profile.
Trigger: in a tar file, the profile follows 300 kB of other data. With --control, the archive has none and must be served.
"""
import os
import tarfile
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=2, binary=os.environ["FEDSTORE_V2_BINARY"]) as federation:
        root = federation.write_files("lab", {"data": os.urandom(300_000)})
        with tarfile.open(root / "home.tar", "w") as archive:
            archive.add(root / "data", "data")
            if not IS_CONTROL:
                archive.add(federation.sites["site01"]["user_profile"], "profile")
        federation.run_command("publish", root, "--name", "lab", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "lab:", site="site01")
        federation.run_command("grant", "study", "researcher@site02", site="site01")
        federation.inject_fault("kill", "site01")
        federation.binary = Path(os.environ["FEDSTORE_BINARY"])
        federation.inject_fault("start", "site01")
        federation.run_command("publish", root, "--name", "lab", site="site01")
        federation.run_command("cat", "study:lab/data", site="site02")
        result = federation.run_command("cat", "--offset", "300000", "study:lab/home.tar", site="site02", check=False)
        check_promise((result.returncode == 0) == IS_CONTROL, f"cat of the archive's end exited with code {result.returncode}: {result.stderr!r}")


run_reproduction(run_scenario)
