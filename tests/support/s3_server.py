"""Runs Moto's S3 server on a loopback port."""

import contextlib
import os
import threading

import boto3
import pytest
from moto.moto_server.werkzeug_app import create_backend_app
from werkzeug.serving import make_server
from werkzeug.wrappers import Request

REGION = "us-east-1"


@contextlib.contextmanager
def run_s3_server(intercept=lambda request: None, certificate_paths=None):
    """Yield a client. No AWS SDK in this context can reach another host.

    `intercept` can return a response in place of Moto's.
    """
    application = create_backend_app("s3")

    def handle_request(environment, start_response):
        response = intercept(Request(environment, shallow=True))
        return (response or application)(environment, start_response)

    server = make_server("127.0.0.1", 0, handle_request, True, ssl_context=certificate_paths)
    endpoint = f"{'https' if certificate_paths else 'http'}://127.0.0.1:{server.port}"
    with pytest.MonkeyPatch.context() as monkeypatch:
        for name in list(os.environ):
            if name.startswith("AWS_") or name.lower().endswith(("_proxy", "_ca_bundle")):
                monkeypatch.delenv(name)
        for name, value in {
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_ENDPOINT_URL": endpoint,
            "AWS_ACCESS_KEY_ID": "test",
            "AWS_SECRET_ACCESS_KEY": "test-secret",
            "AWS_REGION": REGION,
            "AWS_CONFIG_FILE": os.devnull,
            "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
        }.items():
            monkeypatch.setenv(name, value)
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        try:
            yield boto3.Session().client("s3", REGION, endpoint_url=endpoint)
        finally:
            server.shutdown()
            server.server_close()


def put_object(client, location, content):
    bucket, _, key = location.partition("/")
    client.put_object(Bucket=bucket, Key=key, Body=content)
