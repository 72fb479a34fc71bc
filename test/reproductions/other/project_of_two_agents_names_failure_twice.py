"""P26, P160: `protect PROJECT:` names each failed file once, and counts the files that it has saved.

No fault is needed. A pinned file of the first of two agents has changed. With --control, one agent has both collections.
"""
import json

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation() as federation:
        def add_collection(name: str) -> None:
            root = federation.write_files(name, {path: (name + path).encode() for path in ("table", "notes")})
            federation.run_command("publish", root, "--name", name, site="site01")
            federation.run_command("project", "add", "study", f"{name}:", site="site01")

        federation.run_command("project", "create", "study", site="site01")
        add_collection("first")
        if IS_CONTROL:
            add_collection("second")
        config_path = federation.work_directory / "agent.toml"
        federation.run_command("agent", "enroll", "--name", "second", "--config", config_path, "--state-dir",
                               federation.work_directory / "agent", "--publish-root", federation.data_directory, site="site01")
        agent = federation.start_command("serve", "agent", "--config", config_path)
        try:
            if not IS_CONTROL:
                add_collection("second")
            federation.write_files("first", {"notes": b"another version"})
            result = federation.run_command("protect", "study:", "--json", site="site01", check=False)
        finally:
            agent.kill()
            agent.communicate()
        check_promise(
            sum(b"first/notes" in line for line in result.stderr.splitlines()[:-1]) <= 1 and json.loads(result.stdout)["file_count"] == 3,
            f"expected 3 saved files and one failure, got {result.stdout!r} and {result.stderr!r}")


run_reproduction(run_scenario)
