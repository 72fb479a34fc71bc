"""B20, P2: when `protect PROJECT:` exits 0, the files of all its agents survive the loss of any two sites.

Trigger: a store stops after the first agent has saved its file, while the second agent is paused.
With --control, the store stops before the command starts.
"""
import signal

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        def add_collection(name: str) -> None:
            federation.run_command("publish", federation.write_files(name, {"table": b"content"}), "--name", name, site="site01")
            federation.run_command("project", "add", "study", f"{name}:", site="site01")

        federation.run_command("project", "create", "study", site="site01")
        add_collection("first")
        config_path = federation.work_directory / "agent.toml"
        federation.run_command("agent", "enroll", "--name", "second", "--config", config_path, "--state-dir",
                               federation.work_directory / "agent", "--publish-root", federation.data_directory, site="site01")
        agent = federation.start_command("serve", "agent", "--config", config_path)
        try:
            add_collection("second")
            if IS_CONTROL:
                federation.inject_fault("kill", "site05-store")
            agent.send_signal(signal.SIGSTOP)
            with federation.start_command("protect", "study:", "--retain-until", "2200-01-01", site="site01") as protect:
                assert wait_until(lambda: federation.run_json("stat", "first:table", site="site01")["durable"], 30)
                if not IS_CONTROL:
                    federation.inject_fault("kill", "site05-store")
                assert protect.poll() is None, "protect has not waited for the second agent"
                agent.send_signal(signal.SIGCONT)
                output = b"".join(protect.communicate(timeout=120))
            assert protect.returncode == 0 and b"Saved 2 new files" in output, output
        finally:
            agent.kill()
            agent.communicate()
        for name in ("first", "second"):
            assert "retain_until" in federation.run_json("stat", f"{name}:table", site="site01")
        for site in ("site03", "site04"):
            federation.inject_fault("kill", f"{site}-store")
        result = federation.run_command("cat", "study:first/table", "--source", "durable", "--timeout", "10s", site="site01", check=False)
        check_promise(result.stdout == b"content", f"protect printed {output!r}, but after two more store losses cat gives {result.stderr!r}")


run_reproduction(run_scenario)
