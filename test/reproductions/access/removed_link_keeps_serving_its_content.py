"""P73, P80: after `project remove PATH`, a member cannot read that file, and `project list` names what still serves it.

The owner adds only survey:data, a git-annex directory, with --links content, and removes data/patients.csv again.
With --control that is a regular file. A failure or a warning of the removal passes.
"""
import hashlib
import os

from harness import IS_CONTROL, check_promise, hash_tree, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation() as federation:
        content = os.urandom(10_000)
        content_path = "data/patients.csv" if IS_CONTROL else ".git/annex/objects/key1"
        root = federation.write_files("survey", {"data/notes": b"notes", content_path: content})
        if not IS_CONTROL:
            (root / "data/patients.csv").symlink_to(f"../{content_path}")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:data", "--links", "content", site="site01")

        removal = federation.run_command("project", "remove", "study", "survey/data/patients.csv", site="site01", check=False)

        if removal.returncode != 0 or removal.stderr:
            return
        federation.run_command("project", "update", "study", "--links", "content", site="site01")
        serving_projects = federation.list_rows("project", "list", "survey:data/patients.csv", site="site01")
        federation.run_command("grant", "study", "researcher@site02", site="site01")
        output_directory = federation.create_output_directory()
        federation.run_command("fetch", "study:", output_directory, site="site02")
        expected_hash = hashlib.sha256(content).hexdigest()
        leaked_paths = [path for path, file_hash in hash_tree(output_directory).items() if file_hash == expected_hash]
        check_promise(
            not leaked_paths,
            f"project remove printed {removal.stdout!r} and project list {serving_projects}, but a later member "
            f"fetched the content of data/patients.csv as {leaked_paths}",
        )


run_reproduction(run_scenario)
