"""P78: `project update` names links that dangle, and refuses a link whose target is not in the project.

The target of a pinned link is deleted, so the update drops it. Then the absent target of another is created outside the
project. With --control each link is also created again, with the same text.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

LINK_TEXTS = {"latest": "run1.csv", "input": "../raw/input.csv"}


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root = federation.write_files("survey", {"results/run1.csv": b"1", "raw/README": b"raw"})

        def create_link(name: str) -> None:
            (root / "results" / name).unlink(missing_ok=True)
            (root / "results" / name).symlink_to(LINK_TEXTS[name])

        for name in LINK_TEXTS:
            create_link(name)
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:results", site="site01")
        violations = []
        for name in LINK_TEXTS:
            if name == "latest":
                (root / "results/run1.csv").unlink()
            else:
                (root / "raw/input.csv").write_bytes(b"input")
            if IS_CONTROL:
                create_link(name)
            update = federation.run_command("project", "update", "study", site="site01", check=False)
            if f"survey/results/{name}".encode() not in update.stderr:
                violations.append(f"project update exited {update.returncode} without naming {name}: {update.stdout + update.stderr!r}")
        check_promise(not violations, "; ".join(violations))


run_reproduction(run_scenario)
