"""P57: `fetch --name` selects exactly the matching files.

Trigger: the names are in a legacy encoding, here CP1251, so they are not valid UTF-8. With --control they are in UTF-8.
"""
import os

from harness import IS_CONTROL, check_promise, hash_tree, run_reproduction, start_federation


def encode_name(name: str) -> str:
    return os.fsdecode(name.encode("utf-8" if IS_CONTROL else "cp1251"))


def run_scenario() -> None:
    selected_path, other_path = encode_name("отчет/1.csv"), encode_name("опыты/1.csv")
    pattern = encode_name("отчет/*.csv")
    with start_federation(site_count=1) as federation:
        root = federation.write_files("survey", {selected_path: b"public", other_path: b"private"})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        output_directory = federation.create_output_directory()
        federation.run_command("fetch", "survey:", output_directory, "--name", pattern, site="site01")
        found_count = len(federation.list_rows("find", "survey:", "--name", pattern, site="site01"))
        paths = sorted(hash_tree(output_directory))
        check_promise(
            paths == [selected_path] and found_count == 1,
            f"with --name {pattern!a}, find listed {found_count} files and fetch wrote {paths!a}",
        )


run_reproduction(run_scenario)
