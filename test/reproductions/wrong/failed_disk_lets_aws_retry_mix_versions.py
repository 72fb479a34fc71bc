"""B24, B22, P123: a file that the AWS CLI reports as downloaded is one version of its object.

One job syncs a project twice with the same keys, with `multipart_threshold = 64MB`. Between the syncs the owner
replaces the files with larger ones, and during the second she reverts them.
Trigger: one of the gateway's two state directories (a tmpfs in a private mount namespace) becomes read-only after the
first sync. With --control it stays writable.
"""
import contextlib
import os
import subprocess
import sys

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

SMALL_SIZE, LARGE_SIZE = 300_000, 60_000_000


def generate_files(size: int) -> dict[str, bytes]:
    return {f"f{index}": os.urandom(size) for index in range(3)}


def run_scenario() -> None:
    first_files, second_files = generate_files(SMALL_SIZE), generate_files(LARGE_SIZE)
    with start_federation(site_count=3) as federation, contextlib.ExitStack() as cleanup:
        def update_project(files: dict[str, bytes]) -> None:
            federation.write_files("survey", files)
            federation.run_command("project", "update", "study", site="site01")

        state_directory = federation.get_site_directory("site02") / "metadata2" / "gateway"
        federation.inject_fault("kill", "site02-gateway")
        original_directory = state_directory.rename(federation.work_directory / "original")
        state_directory.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", state_directory], check=True)
        cleanup.callback(lambda: subprocess.run(["umount", "--lazy", state_directory], check=False))
        subprocess.run(["cp", "-a", f"{original_directory}/.", state_directory], check=True)
        federation.inject_fault("start", "site02-gateway")
        federation.run_command("publish", federation.write_files("survey", first_files), "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:", site="site01")
        federation.run_command("grant", "study", "researcher@site02", site="site01")
        federation.inject_fault("set-link", "site02", 100)
        keys = federation.run_json("s3", "credentials", site="site02")
        config_path = federation.work_directory / "aws-config"
        config_path.write_text("[default]\ns3 =\n  multipart_threshold = 64MB\n")
        environment = dict(
            os.environ, AWS_ACCESS_KEY_ID=keys["access_key_id"], AWS_SECRET_ACCESS_KEY=keys["secret_access_key"],
            AWS_CA_BUNDLE=keys["ca_file"], AWS_CONFIG_FILE=str(config_path), AWS_EC2_METADATA_DISABLED="true",
        )
        output_directory = federation.create_output_directory()
        command = ["aws", "--endpoint-url", keys["endpoint"], "s3", "sync", "--exact-timestamps", "--only-show-errors"]
        command += ["s3://study/survey/", str(output_directory)]
        subprocess.run(command, env=environment, check=True)
        if not IS_CONTROL:
            remount_command = ["mount", "-o", "remount,ro", str(state_directory)]
            assert wait_until(lambda: subprocess.run(remount_command).returncode == 0, 10), "the remount failed"
        update_project(second_files)
        with subprocess.Popen(command, env=environment) as process:
            try:
                def count_started_files() -> int:
                    return sum(path.stat().st_size > SMALL_SIZE for path in output_directory.iterdir())

                assert wait_until(lambda: count_started_files() == len(second_files), 60, 0.02), "the downloads did not start"
                update_project(first_files)
                process.wait(120)
            finally:
                process.kill()
        contents = {name: (output_directory / name).read_bytes() for name in first_files}
        mixed_sizes = {
            name: len(content) for name, content in contents.items()
            if content not in (first_files[name], second_files[name])
        }
        check_promise(not mixed_sizes, f"the sync exited with code {process.returncode}; sizes of files that are no version: {mixed_sizes}")


if not os.environ.get("HAS_MOUNT_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv], {**os.environ, "HAS_MOUNT_NAMESPACE": "1"})
run_reproduction(run_scenario)
