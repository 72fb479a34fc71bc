"""P64: a credential within the documented limits of unpacking is not served.

Trigger: zip -s writes two segments, and the profile is in the second. With --control, it writes one.
"""

import os
import shutil
import subprocess

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=2) as federation:
        home, output = federation.create_output_directory(), federation.create_output_directory()
        shutil.copytree(federation.sites["site01"]["user_profile"], home / "profile")
        root = federation.write_files("survey", {"notes": b"notes"})
        (home / "table").write_bytes(os.urandom(1_500_000))
        segment_size = "4m" if IS_CONTROL else "1m"
        subprocess.run(["zip", "-qr", "-s", segment_size, root / "home.zip", "table", "profile"], cwd=home, check=True)
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("publish", federation.write_files("private", {"secret": b"secret"}), "--name", "private", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:", site="site01")
        federation.run_command("grant", "study", "researcher@site02", site="site01")
        federation.run_command("fetch", "study:", output, site="site02")
        if not (output / "survey/home.zip").exists():
            return
        subprocess.run(["unzip", "-q", "survey/home.zip", "profile/*"], cwd=output, capture_output=True, check=False)
        federation.sites["copy"] = {"user_profile": str(output / "profile")}
        result = federation.run_command("cat", "private:secret", site="copy", check=False)
        check_promise(result.returncode != 0, f"a member unpacked the owner's profile, and read {result.stdout!r}")


run_reproduction(run_scenario)
