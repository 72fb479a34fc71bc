"""P121, P123, P147: a key whose records are all intact reads ranges of an unchanged object, also after a restart.

The two metadata disks of a site are replaced one after the other. A key is issued after that, and works.
Then the gateway restarts. With --control only the first disk is replaced.
"""
import os
import subprocess
import time
from typing import Any

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until


def run_scenario() -> None:
    with start_federation(site_count=3) as federation:
        root = federation.write_files("survey", {"table": os.urandom(100_000)})
        federation.run_command("publish", root, "--name", "survey", site="site02")

        def read_range(keys: Any) -> str:
            """Return the error message, or "" on success."""
            environment = dict(
                os.environ, AWS_ACCESS_KEY_ID=keys["access_key_id"], AWS_SECRET_ACCESS_KEY=keys["secret_access_key"],
                AWS_CA_BUNDLE=keys["ca_file"], AWS_DEFAULT_REGION="fedstore", AWS_EC2_METADATA_DISABLED="true",
            )
            command = ["aws", "--endpoint-url", keys["endpoint"], "s3api", "get-object", "--bucket", "survey", "--key", "table"]
            command += ["--range", "bytes=1000-1999", str(federation.create_output_directory() / "object")]
            result = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=90)
            return f"exit code {result.returncode}: {result.stderr.strip()}" if result.returncode else ""

        def restart_gateway() -> None:
            federation.inject_fault("kill", "site02-gateway")
            federation.inject_fault("start", "site02-gateway")

        assert not read_range(federation.run_json("s3", "credentials", site="site02"))
        restart_gateway()
        disks = [disk for disk in federation.sites["site02"]["disks"] if disk["holds"] == "metadata"]
        for disk in disks[: 1 if IS_CONTROL else 2]:
            federation.inject_fault("wipe-disk", "site02", disk["id"])
            assert wait_until(lambda: {"gateway", "core"} <= set(os.listdir(disk["path"])), 90), "the disk was not rebuilt"
            time.sleep(15)
        keys = federation.run_json("s3", "credentials", site="site02")
        assert not read_range(keys)
        restart_gateway()
        errors = [read_range(keys) for _ in range(2)]
        check_promise(not any(errors), f"the key worked before the restart, and then: {errors}")


run_reproduction(run_scenario)
