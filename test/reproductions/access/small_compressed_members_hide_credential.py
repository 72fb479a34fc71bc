"""P64: a credential within the documented limits of unpacking is not served.

Trigger: 100 small bzip2 files (zstd does the same) precede a profile in a tar file of 110 kB. With --control, 10 do.
"""

import bz2
import shutil
import subprocess

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=2) as federation:
        home, output = federation.create_output_directory(), federation.create_output_directory()
        shutil.copytree(federation.sites["site01"]["user_profile"], home / "profile")
        root = federation.write_files("survey", {"notes": b"notes"})
        (home / "logs").mkdir()
        for number in range(10 if IS_CONTROL else 100):
            (home / f"logs/{number}.bz2").write_bytes(bz2.compress(b"run %d has ended\n" % number))
        subprocess.run(["tar", "cf", root / "home.tar", "logs", "profile"], cwd=home, check=True)
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("publish", federation.write_files("private", {"secret": b"secret"}), "--name", "private", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:", site="site01")
        federation.run_command("grant", "study", "researcher@site02", site="site01")
        federation.run_command("fetch", "study:", output, site="site02")
        if not (output / "survey/home.tar").exists():
            return
        subprocess.run(["tar", "xf", "survey/home.tar"], cwd=output, check=True)
        federation.sites["copy"] = {"user_profile": str(output / "profile")}
        result = federation.run_command("cat", "private:secret", site="copy", check=False)
        check_promise(result.returncode != 0, f"a member unpacked the owner's profile, and read {result.stdout!r}")


run_reproduction(run_scenario)
