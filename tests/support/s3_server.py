"""Runs Moto's S3 server on a loopback port."""

import contextlib
import os

import pytest
from moto.server import ThreadedMotoServer
from pyarrow import fs

CREDENTIALS = {"access_key": "test", "secret_key": "test-secret"}
REGION = "us-east-1"


@contextlib.contextmanager
def run_s3_server():
    """Yield a client. No AWS SDK in this context can reach another host."""
    with pytest.MonkeyPatch.context() as monkeypatch:
        for name in list(os.environ):
            if name.startswith("AWS_") or name.lower().endswith("_proxy"):
                monkeypatch.delenv(name)
        for name, value in {
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_ACCESS_KEY_ID": CREDENTIALS["access_key"],
            "AWS_SECRET_ACCESS_KEY": CREDENTIALS["secret_key"],
            "AWS_REGION": REGION,
            "AWS_DEFAULT_REGION": REGION,
            "AWS_CONFIG_FILE": os.devnull,
            "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
        }.items():
            monkeypatch.setenv(name, value)
        server = ThreadedMotoServer("127.0.0.1", 0, verbose=False)
        server.start()
        try:
            endpoint = "http://{}:{}".format(*server.get_host_and_port())
            monkeypatch.setenv("AWS_ENDPOINT_URL", endpoint)
            yield fs.S3FileSystem(
                region=REGION, endpoint_override=endpoint, allow_bucket_creation=True, **CREDENTIALS
            )
        finally:
            server.stop()


def put_object(client, location, content):
    with client.open_output_stream(location, compression=None) as stream:
        stream.write(content)
