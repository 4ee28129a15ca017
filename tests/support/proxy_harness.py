"""Runs HAProxy and Squid, from Debian's packages, on loopback ports."""

import contextlib
import hashlib
import os
import shutil
import socket
import subprocess
import tempfile
from pathlib import Path

import pytest

from support.cluster_harness import wait_until

PROXY_USER_NAME = "bank"
PROXY_PASSWORD = "p@ss:w/rd"


def find_program(name):
    """Skip the test if the program is absent, except in CI."""
    path = shutil.which(name) or shutil.which(name, path="/usr/sbin")
    if path is None:
        end_test = pytest.fail if os.environ.get("CI") else pytest.skip
        end_test(f"{name} is not installed; run `apt-get install {name}`")
    return path


class ProxyProcess(contextlib.AbstractContextManager):
    """A proxy in the foreground that listens at `address`."""

    def __init__(self, command, address, log_path):
        self.address = address
        self.log_path = log_path
        self._command = command
        self._process = None

    def start_process(self):
        with self.log_path.open("ab") as log_file:
            self._process = subprocess.Popen(self._command, stdout=log_file, stderr=log_file)
        wait_until(self._is_listening, f"listener at {self.address}")

    def kill_process(self):
        if self._process is not None:
            self._process.kill()
            self._process.wait()

    def __exit__(self, *_):
        self.kill_process()

    def _is_listening(self):
        assert self._process.poll() is None, self.log_path.read_text()
        with socket.socket() as sock:
            return sock.connect_ex(self.address) == 0


@contextlib.contextmanager
def run_haproxy(config, address, directory):
    config_path = directory / f"haproxy-{address.port}.cfg"
    config_path.write_text(config)
    command = [find_program("haproxy"), "-db", "-n", "500", "-f", config_path]
    with ProxyProcess(command, address, config_path.with_suffix(".log")) as proxy:
        proxy.start_process()
        yield proxy


@contextlib.contextmanager
def run_squid(address, allowed_ports):
    """Require PROXY_USER_NAME and PROXY_PASSWORD, and allow only these loopback ports."""
    service_name = f"duotrain{address.port}"
    command = [find_program("squid"), "-N", "-d", "1", "-n", service_name, "-f"]
    # Squid changes from root to its own user, which cannot read pytest's directories.
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        directory.chmod(0o755)
        password_hash = hashlib.md5(PROXY_PASSWORD.encode()).hexdigest()
        (directory / "passwords").write_text(f"{PROXY_USER_NAME}:{password_hash}\n")
        (directory / "passwords").chmod(0o644)
        (directory / "squid.conf").write_text(f"""
            http_port {address}
            auth_param basic program /usr/lib/squid/basic_ncsa_auth {directory}/passwords
            acl authenticated proxy_auth REQUIRED
            acl allowed_ports port {" ".join(map(str, allowed_ports))}
            http_access deny !authenticated
            http_access allow CONNECT allowed_ports to_localhost
            http_access deny all
            visible_hostname localhost
            dns_nameservers 127.0.0.1
            pinger_enable off
            pid_filename none
            access_log none
            cache_log /dev/null
        """)
        try:
            with ProxyProcess(
                [*command, directory / "squid.conf"], address, directory / "log"
            ) as proxy:
                proxy.start_process()
                yield proxy
        finally:
            for path in Path("/dev/shm").glob(f"{service_name}-*.shm"):  # SIGKILL leaves them.
                path.unlink()
