"""A command that rewrites a file keeps what the earlier file held, or refuses."""

import os
import resource
import signal
import stat
import subprocess
import sys
from pathlib import Path

import pytest

from duotrain.monitoring.status_files import read_json_lines


def test_invalid_consortium_file_is_not_replaced(invoke, create_consortium):
    create_consortium()
    assert invoke("consortium", "--release-step", 5).exit_status == 0
    path = Path("consortium.toml")
    path.write_text(text := path.read_text().replace("127.0.0.1:7400", "127.0.0.1;7400"))
    outcome = invoke(
        "consortium",
        *(f"{name}/certificate.pem" for name in ("north", "south", "alpha", "beta")),
        "--orchestrator=north=127.0.0.1:7400,127.0.0.1:7401",
        "--helper=south=127.0.0.1:7402,127.0.0.1:7403",
    )
    assert "would lose its [run] table" in outcome.get_error()
    assert path.read_text() == text


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file to any group")
@pytest.mark.parametrize("directory_owner", [0, 4321])
def test_rotation_keeps_the_access_of_the_nodes_group(invoke, directory_owner):
    assert invoke("keygen", "alpha").exit_status == 0
    for path in Path("alpha/identity.json"), Path("alpha/key-1.pem"):
        os.chown(path, 0, 4321)
        path.chmod(0o640)
    os.chown("alpha", directory_owner, -1)
    assert invoke("keygen", "alpha", "--rotate").exit_status == 0
    status = Path("alpha/key-2.pem").stat()
    assert (status.st_uid, status.st_gid, stat.S_IMODE(status.st_mode)) == (0, 4321, 0o640)
    # The node's user owns a key that it creates, and would refuse it with mode 0640.
    rotation = (
        "from pathlib import Path; from duotrain.net.identities import identity;"
        "import os; os.getgroups = lambda: [4321]; os.geteuid = lambda: 4321;"
        "identity.rotate_certificate(Path('alpha'))"
    )
    subprocess.run([sys.executable, "-c", rotation], check=True)
    status = Path("alpha/key-3.pem").stat()
    assert (status.st_gid, stat.S_IMODE(status.st_mode)) == (4321, 0o440)


def test_short_write_leaves_no_partial_event(tmp_path):
    path = tmp_path / "events.jsonl"
    script = (
        "import sys, pathlib; from duotrain.monitoring.status_files import append_json_lines;"
        "append_json_lines(pathlib.Path(sys.argv[1]), [{'text': sys.argv[2]}])"
    )

    def limit_file_size():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (50, 50))

    for text, expected_status in ("first", 0), ("long" * 20, 1), ("last", 0):
        command = [sys.executable, "-B", "-c", script, path, text]
        result = subprocess.run(command, preexec_fn=limit_file_size, capture_output=True)
        assert result.returncode == expected_status
    assert read_json_lines(path) == [{"text": "first"}, {"text": "last"}]


@pytest.mark.parametrize("part", ["a", '"a"', " 'a' "])
@pytest.mark.parametrize(
    "command", [("hash", "f.toml"), ("consortium", "--show", "--output=f.toml")]
)
def test_long_dotted_key_is_refused(invoke, command, part):
    Path("f.toml").write_text(".".join([part] * 2000) + " = 1\n")
    assert "more than 16 parts (at line 1)" in invoke(*command).get_error()
