"""P121, P123, G1: a new S3 key reads a range of an object that has never changed, also during an upgrade.

site02 is the first site of a federation of cbb6760 to run this release. FEDSTORE_V2_BINARY names the binary of cbb6760.
Trigger: the unrelated site05 is down. With --control it runs.
"""
import os
import subprocess
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until


def run_scenario() -> None:
    with start_federation(site_count=5, binary=os.environ["FEDSTORE_V2_BINARY"]) as federation:
        federation.run_command("publish", federation.write_files("survey", {"a": b"content"}), "--name", "survey", site="site02")
        if not IS_CONTROL:
            federation.inject_fault("kill", "site05")
        federation.inject_fault("kill", "site02")
        federation.binary = Path(os.environ["FEDSTORE_BINARY"])
        federation.inject_fault("start", "site02")
        keys = federation.run_json("s3", "credentials", site="site02")
        environment = {name: value for name, value in os.environ.items() if not name.startswith("AWS_")} | {
            "AWS_ACCESS_KEY_ID": keys["access_key_id"], "AWS_SECRET_ACCESS_KEY": keys["secret_access_key"], "AWS_CA_BUNDLE": keys["ca_file"],
            "AWS_DEFAULT_REGION": "us-east-1", "AWS_EC2_METADATA_DISABLED": "true", "no_proxy": federation.sites["site02"]["host"],
        }

        def get_object(*options: str) -> subprocess.CompletedProcess[bytes]:
            command = ["aws", "--endpoint-url", keys["endpoint"], "s3api", "get-object", "--bucket", "survey", "--key", "a", *options]
            return subprocess.run([*command, str(federation.work_directory / "output")], env=environment, capture_output=True, timeout=120)

        if not wait_until(lambda: get_object().returncode == 0, 60):
            raise RuntimeError("no whole download succeeded within 60 s of the upgrade")
        wait_until(lambda: get_object("--range", "bytes=0-3").returncode == 0, 20)
        result = get_object("--range", "bytes=0-3")
        check_promise(result.returncode == 0, f"a whole GET succeeds, but every range fails for 20 s: {result.stderr!r}")


run_reproduction(run_scenario)
