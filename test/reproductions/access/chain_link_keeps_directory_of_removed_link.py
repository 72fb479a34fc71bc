"""P73, P75, P77: after the removal of a link, the project has only what its other links need.

The link one -> store/current/public needs store/current (-> ../v1) and v1/public, but not the other files of v1.
Trigger: the link all -> store is added with --links content and removed again. With --control it is never added.
"""

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=2) as federation:
        root = federation.write_files("survey", {path: path.encode() for path in ["store/notes", "v1/public", "v1/private"]})
        for path, text in {"all": "store", "store/current": "../v1", "one": "store/current/public"}.items():
            (root / path).symlink_to(text)
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("grant", "study", "researcher@site02", site="site01")
        federation.run_command("project", "add", "study", "survey:one", "--links", "content", site="site01")
        if not IS_CONTROL:
            federation.run_command("project", "add", "study", "survey:all", "--links", "content", site="site01")
            federation.run_command("project", "remove", "study", "survey/all", site="site01")
        federation.write_files("survey", {"v1/written_later": b"later"})
        federation.run_command("project", "update", "study", site="site01")
        leaked_paths = [
            path for path in ("v1/private", "v1/written_later")
            if federation.run_command("cat", f"study:survey/{path}", site="site02", check=False).returncode == 0
        ]
        check_promise(not leaked_paths, f"after the removal of the link all, a member reads {leaked_paths}")


run_reproduction(run_scenario)
