"""Access to the fixtures that create_fixtures.py wrote with the code of each release.

A fixture's name is "RELEASE/NAME".
"""

import json
import tarfile
from pathlib import Path

from duotrain.net.identities.identity import rotate_certificate
from support.cluster_harness import Workspace

FIXTURE_DIRECTORY = Path(__file__).parent
RUNS = {
    f"{path.parent.name}/{name}": expected
    for path in sorted(FIXTURE_DIRECTORY.glob("*/runs.json"))
    for name, expected in json.loads(path.read_text()).items()
}


def extract_archive(name, directory):
    with tarfile.open(FIXTURE_DIRECTORY / f"{name}.tar.xz") as archive:
        archive.extractall(directory, filter="tar")


def extract_run(name, directory):
    """Return the stored run, with new certificates because the stored ones expire."""
    extract_archive(name, directory)
    for identity_directory in (directory / "run" / "identities").iterdir():
        rotate_certificate(identity_directory)
    return Workspace(directory / "job.toml", directory / "data", directory / "run")
