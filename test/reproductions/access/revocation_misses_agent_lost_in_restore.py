"""P89: after `user revoke-credentials`, no earlier agent of the user works.

Trigger: a restore without a replica has lost the agent's enrolment, and its name is enrolled again after the
revocation. With --control, the replicas survive.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation
from restore_runbook import export_backup, restore_backup


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        work = federation.work_directory

        def enroll_agent(machine: str) -> None:
            federation.run_command(
                "agent", "enroll", "--name", "laptop", "--replace", "--config", work / f"{machine}.toml",
                "--state-dir", work / machine, "--publish-root", federation.data_directory, site="site01")

        backup_path = export_backup(federation, "before")
        enroll_agent("stolen")
        restore_backup(federation, backup_path, deletes_replicas=not IS_CONTROL)
        federation.run_command("user", "revoke-credentials", "researcher", site="site01", role="admin")
        token = federation.run_command("user", "add", "researcher", "--existing", site="site01", role="admin").stdout
        (work / "token").write_bytes(token)
        federation.run_command("login", "--replace", "--token-file", work / "token", site="site01")
        enroll_agent("replacement")
        root = federation.write_files("survey", {"a": b"content"})
        exit_codes = {}
        for machine in ("stolen", "replacement"):
            agent = federation.start_command("serve", "agent", "--config", work / f"{machine}.toml")
            try:
                federation.run_command("agent", "use", "laptop", "--timeout", "10s", site="site01", check=False)
                exit_codes[machine] = federation.run_command(
                    "publish", root, "--name", machine, "--timeout", "15s", site="site01", check=False).returncode
            finally:
                agent.terminate()
                agent.communicate()
            check_promise(exit_codes["stolen"], "the agent from before the revocation publishes for the user")
        if exit_codes["replacement"]:
            raise RuntimeError("the new agent cannot publish")


run_reproduction(run_scenario)
