"""Shared code of the slow tests. Importing it makes `cluster_harness` and `launcher` importable."""

import sys
from pathlib import Path

sys.path += [str(directory) for directory in Path(__file__).resolve().parents[2:4]]
