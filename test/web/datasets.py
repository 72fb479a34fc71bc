"""Writes and reads the Zarr store and the Parquet table of datasets_test.go.

A location is a local directory or s3://BUCKET/PREFIX. S3 uses the variables that
'fedstore s3 credentials' prints, and no other source of credentials.
"""

import argparse
import hashlib
import json
import os
from collections.abc import Callable

import numpy
import pyarrow  # type: ignore[import-untyped]
import pyarrow.dataset  # type: ignore[import-untyped]
import pyarrow.fs  # type: ignore[import-untyped]
import xarray

S3_SCHEME = "s3://"
GRID_SIZE = 16
INITIAL_STEP_COUNT = 5
APPENDED_STEP_COUNT = 10
PARTITION_ROW_COUNT = 1000


def generate_steps(first_step: int, step_count: int) -> xarray.Dataset:
    values = numpy.random.default_rng(first_step).normal(size=(step_count, GRID_SIZE, GRID_SIZE))
    return xarray.Dataset(
        {"temperature": (("step", "y", "x"), values)},
        coords={"step": numpy.arange(first_step, first_step + step_count)},
    )


def create_store(location: str) -> None:
    encoding = {"temperature": {"chunks": (1, GRID_SIZE, GRID_SIZE)}}
    generate_steps(0, INITIAL_STEP_COUNT).to_zarr(location, encoding=encoding)


def append_steps(location: str) -> None:
    for step in range(INITIAL_STEP_COUNT, INITIAL_STEP_COUNT + APPENDED_STEP_COUNT):
        generate_steps(step, 1).to_zarr(location, append_dim="step")


def summarize_store(location: str) -> None:
    storage_options = None
    if location.startswith(S3_SCHEME):
        storage_options = {
            "key": os.environ["AWS_ACCESS_KEY_ID"],
            "secret": os.environ["AWS_SECRET_ACCESS_KEY"],
            "endpoint_url": os.environ["AWS_ENDPOINT_URL"],
            "client_kwargs": {"verify": os.environ["AWS_CA_BUNDLE"]},
        }
    temperature = xarray.open_zarr(location, chunks=None, storage_options=storage_options)["temperature"]
    content = temperature["step"].values.tobytes() + temperature.values.tobytes()
    print_summary(temperature.sizes["step"], int(temperature.isnull().sum()), content)


def write_partition(location: str, year: int, revision: int) -> None:
    """Replaces the partition's files. As in Spark and Dask, each write has new file names."""
    # The columns are lists: an Arrow thread that frees a NumPy buffer while the interpreter exits aborts the process.
    table = pyarrow.table(
        {
            "year": [year] * PARTITION_ROW_COUNT,
            "row_id": list(range(PARTITION_ROW_COUNT)),
            "value": numpy.random.default_rng([year, revision]).normal(size=PARTITION_ROW_COUNT).tolist(),
        }
    )
    pyarrow.dataset.write_dataset(
        table,
        location,
        format="parquet",
        partitioning=["year"],
        partitioning_flavor="hive",
        basename_template=f"part-{revision}-{{i}}.parquet",
        existing_data_behavior="delete_matching",
    )


def create_table(location: str) -> None:
    for year in (2025, 2026):
        write_partition(location, year, revision=0)


def rewrite_partition(location: str) -> None:
    write_partition(location, 2026, revision=1)


def summarize_table(location: str) -> None:
    filesystem = None
    if location.startswith(S3_SCHEME):
        filesystem = pyarrow.fs.S3FileSystem(
            access_key=os.environ["AWS_ACCESS_KEY_ID"],
            secret_key=os.environ["AWS_SECRET_ACCESS_KEY"],
            endpoint_override=os.environ["AWS_ENDPOINT_URL"],
            tls_ca_file_path=os.environ["AWS_CA_BUNDLE"],
            region="us-east-1",
        )
    dataset = pyarrow.dataset.dataset(location.removeprefix(S3_SCHEME), filesystem=filesystem, partitioning="hive")
    table = dataset.to_table().sort_by([("year", "ascending"), ("row_id", "ascending")])
    print_summary(table.num_rows, table["value"].null_count, json.dumps(table.to_pydict()).encode())


def print_summary(length: int, null_count: int, content: bytes) -> None:
    print(json.dumps({"length": length, "null_count": null_count, "sha256": hashlib.sha256(content).hexdigest()}))


ACTIONS: dict[str, Callable[[str], None]] = {
    "create-store": create_store,
    "append-steps": append_steps,
    "summarize-store": summarize_store,
    "create-table": create_table,
    "rewrite-partition": rewrite_partition,
    "summarize-table": summarize_table,
}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=ACTIONS)
    parser.add_argument("location")
    arguments = parser.parse_args()
    ACTIONS[arguments.action](arguments.location)
