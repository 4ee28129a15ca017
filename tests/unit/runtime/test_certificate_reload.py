"""A reload takes certificates, and only from a complete file of the same run."""

import dataclasses

import pytest
from msgspec.structs import replace

from duotrain.config.consortium import Address, Silo, write_consortium
from duotrain.config.run_table import RunTable
from duotrain.net.identities.identity import generate_identity, rotate_certificate
from duotrain.runtime.certificate_reload import refresh_certificates
from support.node_harness import create_options


@pytest.fixture
def options(tmp_path):
    options = create_options(tmp_path, "helper")
    second = Silo("second", (generate_identity("second", tmp_path / "second").certificate,))
    consortium = replace(options.consortium, silos=(*options.consortium.silos, second))
    return dataclasses.replace(options, consortium=consortium, consortium_path=tmp_path / "c.toml")


@pytest.fixture
def rotated(options, tmp_path):
    silo = Silo("bank", (rotate_certificate(tmp_path / "identities/bank").certificate,))
    return replace(options.consortium, silos=(silo, options.consortium.silos[1]))


def test_run_table_and_addresses_stay(options, rotated):
    helper = replace(rotated.helper, address=Address("other.invalid", 1))
    changed = replace(rotated, helper=helper, run=RunTable(release_step=3))
    write_consortium(options.consortium_path, changed)
    assert refresh_certificates(options).consortium == rotated


def test_unusable_file_changes_nothing(options, rotated, tmp_path):
    bank, second = rotated.silos
    unknown = generate_identity("helper", tmp_path / "unknown").certificate
    corrupt = "-----BEGIN CERTIFICATE-----\nAAAA\n-----END CERTIFICATE-----"
    for changes in (
        {"run": RunTable("other")},
        {"silos": (bank, second, Silo("third", (unknown,)))},
        {"silos": (bank, Silo("second", (corrupt,)))},
        {"orchestrator": rotated.helper, "helper": rotated.orchestrator},
        {"helper": replace(rotated.helper, certificates=(unknown,))},
    ):
        write_consortium(options.consortium_path, replace(rotated, **changes))
        assert refresh_certificates(options) is options


def test_no_prefix_of_the_file_is_applied(options, rotated):
    write_consortium(options.consortium_path, rotated)
    content = options.consortium_path.read_bytes().rstrip()
    for length in range(len(content)):
        options.consortium_path.write_bytes(content[:length])
        assert refresh_certificates(options) is options
