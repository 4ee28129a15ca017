"""What the fork server imports once for all node processes."""

import importlib

for name in (
    "pytest",  # Each process imports the main module again.
    "tampering.node",
    "duotrain.cli.nodes",
    "duotrain.coordinator.process",
    "duotrain.silo.process",
    "duotrain.worker.process",
):
    importlib.import_module(name)
