"""What the fork server loads once for all node processes."""

import contextlib
import gc
import importlib
import io

from duotrain.cli.main import run_command

for name in (
    "pytest",  # Each process imports the main module again.
    "encodings.idna",
    "numpy.ma",
    "cluster.tampering.deviation",
    "cluster.tampering.interceptors",
    "duotrain.coordinator.process",
    "duotrain.silo.process",
    "duotrain.worker.process",
    "duotrain.verification.bank",
    "duotrain.verification.server",
):
    importlib.import_module(name)

# Typer imports its validators on first use. The missing --state-dir ends this command.
with contextlib.redirect_stderr(io.StringIO()):
    run_command(["worker", "--index", "0"])
gc.freeze()
