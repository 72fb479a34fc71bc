"""Expected: the profile of `s3 profile` gives each run of a recurring `aws s3 sync` working keys. At a site with two gateways it pins one
gateway's endpoint and certificate, while its credential_process asks whichever gateway answers first. Every run then fails with status 403
(a wrong signature), although both gateways are healthy.

Kind: hang

Trigger: the first gateway is down for the moment in which `s3 profile` runs. A later `site set --gateway-address` with another order
has the same effect on every user's profile. With --control the gateway restarts before `s3 profile`. Needs the AWS CLI.

Cause: newProfileCommand in internal/cli/webaccess/profile.go writes `endpoint_url`, but passes no gateway to `s3 credentials --process`,
and keys work only at their issuer. Fix to try: put the gateway's address into the credential_process.
"""
import os
import subprocess
import time

from _sign_in import serve_further_gateway
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=1) as federation, serve_further_gateway(federation, "site01", 7451):
        federation.run_command("publish", federation.write_files("survey", {"a.txt": b"content"}), "--name", "survey", site="site01")
        configuration_path = federation.work_directory / "aws-config"
        federation.inject_fault("kill", "site01-gateway")
        if IS_CONTROL:
            federation.inject_fault("start", "site01-gateway")
            time.sleep(5)
        profile = federation.run_json("s3", "profile", site="site01")
        configuration_path.write_text(profile["config"])
        if not IS_CONTROL:
            federation.inject_fault("start", "site01-gateway")
            time.sleep(5)
        environment = {
            "PATH": os.environ["PATH"], "HOME": str(federation.work_directory), "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_CONFIG_FILE": str(configuration_path),
        }
        command = ["aws", "--profile", "fedstore", "--endpoint-url", profile["endpoint"], "s3", "sync", "--exact-timestamps", "s3://survey/"]
        result = subprocess.run([*command, federation.create_output_directory()], env=environment, capture_output=True, text=True, timeout=120)
        check_promise(result.returncode == 0, f"the sync exited with code {result.returncode}: {result.stderr.strip()[-200:]}")


run_reproduction(run_scenario)
