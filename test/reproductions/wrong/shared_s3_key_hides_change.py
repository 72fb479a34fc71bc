"""P123, B24, B22: a file that the AWS CLI reports as downloaded is one version of its object.

The project is updated during a download, and the gateway restarts, so the CLI repeats its GET without a validator.
Trigger: a second job lists the object with the same S3 key before that GET. With --control, it has its own key.
"""
import os
import signal
import subprocess

from harness import IS_CONTROL, Federation, check_promise, run_reproduction, start_federation, wait_until


def create_s3_job(federation: Federation) -> tuple[list[str], dict[str, str]]:
    """Return the command prefix and the environment for a new S3 key."""
    keys = federation.run_json("s3", "credentials", site="site02")
    environment = {name: value for name, value in os.environ.items() if not name.startswith("AWS_")}
    return ["aws", "--endpoint-url", keys["endpoint"], "s3"], environment | {
        "AWS_ACCESS_KEY_ID": keys["access_key_id"], "AWS_SECRET_ACCESS_KEY": keys["secret_access_key"], "AWS_CA_BUNDLE": keys["ca_file"],
        "AWS_DEFAULT_REGION": "us-east-1", "AWS_EC2_METADATA_DISABLED": "true", "no_proxy": federation.sites["site02"]["host"],
    }


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        old_content, new_content = os.urandom(8_000_000), os.urandom(300_000)
        federation.run_command("publish", federation.write_files("survey", {"a": old_content}), "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:", site="site01")
        federation.run_command("grant", "study", "researcher@site02", site="site01")
        command, environment = create_s3_job(federation)
        listing_environment = create_s3_job(federation)[1] if IS_CONTROL else environment

        def list_objects() -> bool:
            return subprocess.run([*command, "ls", "s3://study/survey/"], env=listing_environment, timeout=120).returncode == 0

        federation.inject_fault("set-link", "site02", 5)
        output_directory = federation.create_output_directory()
        with subprocess.Popen([*command, "sync", "--no-progress", "s3://study/survey/", str(output_directory)], env=environment) as download:
            try:
                if not wait_until(lambda: any(path.stat().st_size > len(new_content) for path in output_directory.iterdir()), 90, 0.02):
                    raise RuntimeError("the download did not start within 90 s")
                download.send_signal(signal.SIGSTOP)  # Orders the listing before the repeated GET.
                federation.inject_fault("kill", "site02-gateway")
                federation.write_files("survey", {"a": new_content})
                federation.run_command("project", "update", "study", site="site01")
                federation.inject_fault("start", "site02-gateway")
                if not wait_until(list_objects, 60):
                    raise RuntimeError("the gateway lists nothing 60 s after its restart")
                download.send_signal(signal.SIGCONT)
                download.wait(timeout=120)
            finally:
                download.kill()
        if download.returncode == 0:
            content = (output_directory / "a").read_bytes()
            check_promise(content in (old_content, new_content), f"aws s3 sync exited with code 0, and its {len(content)} bytes are neither version")


run_reproduction(run_scenario)
