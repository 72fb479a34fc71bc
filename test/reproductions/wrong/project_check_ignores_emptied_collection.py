"""P81, P50: `project check` exits 0 only if the download matches, and a fetch names the files that its version lacks.

A project has two collections. After a download, the owner removes all files of one. `project show` still lists it.
The repeated fetch must name the leftover, and `project check` must fail without --allow-extra.
The control removes only one of that collection's two files.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=3) as federation:
        for name in ("survey", "pilot"):
            federation.run_command("publish", federation.write_files(name, {"a": b"1", "b": b"2"}), "--name", name, site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:", "pilot:", site="site01")
        output_directory = federation.create_output_directory()
        federation.run_command("fetch", "study:", output_directory, site="site01")
        federation.run_command("project", "remove", "study", "pilot/a" if IS_CONTROL else "pilot", site="site01")
        collections = federation.run_json("project", "show", "study", site="site01")["collections"]
        leftover_count = federation.run_json("fetch", "study:", output_directory, "--overwrite", site="site01")["leftover_count"]
        check = federation.run_command("project", "check", "study", output_directory, site="site01", check=False)
        assert (output_directory / "pilot/a").exists()
        check_promise(
            leftover_count > 0 and check.returncode != 0,
            f"the download still has the removed pilot/a and the project lists {collections}, but fetch reported "
            f"{leftover_count} leftovers and project check exited with code {check.returncode}",
        )


run_reproduction(run_scenario)
