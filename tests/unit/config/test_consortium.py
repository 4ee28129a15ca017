import base64

import pytest

from duotrain.config.consortium import (
    Address,
    Consortium,
    Server,
    Silo,
    load_consortium,
    parse_address,
    write_consortium,
)
from duotrain.errors import ConfigError


def create_pem(label):
    body = base64.b64encode(label.encode(errors="replace")).decode()
    return f"-----BEGIN CERTIFICATE-----\n{body}\n-----END CERTIFICATE-----\n"


def create_consortium(*silo_names):
    return Consortium(
        Server("orchestrator", Address("a.example", 1), (Address("::1", 2),), (create_pem("o"),)),
        Server("helper", Address("b", 3), (Address("b", 4),), (create_pem("h"), create_pem("h2"))),
        tuple(Silo(name, (create_pem(f"silo {name}"),)) for name in silo_names),
    )


def test_file_round_trips_with_silos_sorted_by_name(tmp_path):
    names = ["zeta", "Crédit \U0001f3e6", "<b>\"a\" & 'b'\\", "bank.1", "a b"]
    consortium = create_consortium(*names)
    assert [silo.name for silo in consortium.silos] == sorted(names)
    path = tmp_path / "consortium.toml"
    write_consortium(path, consortium)
    assert load_consortium(path) == consortium
    path.write_bytes(b"\xef\xbb\xbf" + path.read_bytes().replace(b"\n", b"\r\n"))
    assert load_consortium(path) == consortium
    assert consortium.get_party("helper") == (consortium.servers[1], "helper")
    with pytest.raises(ConfigError, match="no party named 'absent'"):
        consortium.get_party("absent")


@pytest.mark.parametrize(
    ("names", "expected"),
    [
        ([], "no silo"),
        ([" "], "empty or reserved"),
        ([".."], "empty or reserved"),
        (["Identities"], "empty or reserved"),
        (["a/b"], "contains"),
        (["a\nb"], "contains"),
        (["a\udcff"], "contains"),
        (["é" * 101], "longer than 200 bytes"),
        (["Bank", "bank"], "equal ignoring case"),
        (["\u00e9", "e\u0301"], "equal ignoring case"),
        (["Helper"], "equal ignoring case"),
        (["Bank", "bank.1"], "reserved for a replica of 'Bank'"),
    ],
)
def test_unsafe_names_are_refused(names, expected):
    with pytest.raises(ConfigError, match=expected):
        create_consortium(*names)


@pytest.mark.parametrize(
    ("old", "new", "expected"),
    [
        ("version = 1", "version = 2", "expected version = 1, found 2"),
        ("version = 1", 'version = "1"', "version is a string"),
        ("version = 1", "version =\xa01", "NO-BREAK SPACE"),
        ("version = 1", "", "the key version is missing"),
        ("version = 1", "version = = 1", "line 1"),
        ('address = "b:3"', 'adress = "b:3"', "unknown field `adress`"),
        ('"b:3"', '"b"', "invalid address 'b'"),
        ('"b:3"', '"b:4"', "address b:4 is listed twice"),
        ('["b:4"]', '["b:4", "b:5"]', "list the same number"),
        (create_pem("o"), create_pem("h"), "have the same certificate"),
        (create_pem("o"), "text", "not in PEM format"),
        (f"'''\n{create_pem('o')}'''", "", "has no certificate"),
    ],
)
def test_invalid_file_gives_one_line(tmp_path, old, new, expected):
    path = tmp_path / "consortium.toml"
    write_consortium(path, create_consortium("bank"))
    path.write_text(path.read_text().replace(old, new))
    with pytest.raises(ConfigError, match=expected) as error:
        load_consortium(path)
    assert str(path) in str(error.value)
    assert "\n" not in str(error.value)


def test_missing_file_is_a_config_error(tmp_path):
    with pytest.raises(ConfigError, match="cannot read the consortium file"):
        load_consortium(tmp_path / "absent.toml")


@pytest.mark.parametrize("text", ["bank-1.example:443", "10.0.0.1:1", "[2001:db8::1]:65535"])
def test_address_round_trips(text):
    assert str(parse_address(text)) == text


@pytest.mark.parametrize("text", ["", "host", ":1", "host:0", "host:65536", "::1:80", "a b:1"])
def test_invalid_address_is_refused(text):
    with pytest.raises(ConfigError, match="invalid address"):
        parse_address(text)
