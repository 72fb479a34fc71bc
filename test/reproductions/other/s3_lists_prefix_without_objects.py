"""P121: objects are regular files, so each common prefix of an S3 listing has one.

Trigger: a directory holds only a symbolic link. With --control, it also holds a file.
"""
import json
import os
import subprocess
from typing import Any

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=3) as federation:
        root = federation.write_files("survey", {"table": b"table", "links/notes": b"notes"})
        (root / "links/table").symlink_to("../table")
        if not IS_CONTROL:
            (root / "links/notes").unlink()
        federation.run_command("publish", root, "--name", "survey", site="site01")
        keys = federation.run_json("s3", "credentials", site="site01")
        environment = {name: value for name, value in os.environ.items() if not name.startswith("AWS_")} | {
            "AWS_ACCESS_KEY_ID": keys["access_key_id"], "AWS_SECRET_ACCESS_KEY": keys["secret_access_key"],
            "AWS_CA_BUNDLE": keys["ca_file"], "AWS_DEFAULT_REGION": "us-east-1", "AWS_EC2_METADATA_DISABLED": "true",
            "no_proxy": federation.sites["site01"]["host"],
        }

        def list_objects(*options: str) -> Any:
            command = ["aws", "--endpoint-url", keys["endpoint"], "s3api", "list-objects-v2", "--bucket", "survey", *options]
            return json.loads(subprocess.check_output(command, env=environment, timeout=90) or "{}")

        for row in list_objects("--delimiter", "/").get("CommonPrefixes", []):
            check_promise("Contents" in list_objects("--prefix", row["Prefix"]), f"the listed prefix {row['Prefix']} has no object")


run_reproduction(run_scenario)
