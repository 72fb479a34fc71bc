# s5cmd, and the Python environment of datasets.py; 'make python' installs it.
channels:
  - conda-forge
  - nodefaults
dependencies:
  - python=3.12
  - mypy=1.20
  - pyarrow=25
  - ruff=0.16
  - s3fs=2026.9
  - s5cmd=2.3
  - xarray=2026.9
  - zarr=3.4
