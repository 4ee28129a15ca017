"""A table in S3 reads like the same files on a disk, and a run keeps its copy."""

import gzip
import io
import ipaddress
import shutil
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from werkzeug.wrappers import Response

from duotrain.config.run_rules import RunRules
from duotrain.data.preparation import object_store, s3_download
from duotrain.data.preparation import s3_client as client_module
from duotrain.data.preparation.object_store import StoredRun, fetch_tables
from duotrain.data.preparation.score_column import load_score_column
from duotrain.data.preparation.table import open_table, scan_table
from duotrain.data.readers.date_formats import read_date_formats
from duotrain.data.sources.files import get_file_signature
from duotrain.data.statistics import compute_statistics
from duotrain.errors import DataError
from duotrain.launcher.ports import reserve_addresses
from support.certificate_authority import create_key, encode_chain, encode_key
from support.data_fixtures import create_job, load_rows
from support.s3_server import put_object, run_s3_server

pq.write_table(pa.table({"x": [1, 2], "c": ["01032024"] * 2, "y": [0, 1]}), buffer := io.BytesIO())
PART = buffer.getvalue()


@pytest.fixture(autouse=True)
def download_in_process(monkeypatch):
    monkeypatch.setattr(object_store, "_run_request", s3_download.download_table)
    monkeypatch.setattr(s3_download, "_ATTEMPT_COUNT", 1)


@pytest.fixture
def bucket(create_bucket):
    return create_bucket()


def fetch_table(location, cache_directory, run=None, **options):
    return fetch_tables(Path(f"s3://{location}"), None, cache_directory, run, **options)[0]


def read_files(directory):
    paths = filter(Path.is_file, directory.rglob("*"))
    return {str(path.relative_to(directory)): path.read_bytes() for path in paths}


def create_error_response(code, status_code=403):
    return Response(f"<Error><Code>{code}</Code><Message>-</Message></Error>", status_code)


def test_object_is_downloaded_again_only_if_it_or_its_copy_changed(s3_client, bucket, tmp_path):
    location, content = f"{bucket}/2027 ä+%20/rows.csv.gz", gzip.compress(b"a\n1\n")
    put_object(s3_client, location, content)
    path = fetch_table(location, tmp_path)
    assert path.read_bytes() == content
    signature = get_file_signature(path)
    assert get_file_signature(fetch_table(location, tmp_path)) == signature
    put_object(s3_client, location, content[::-1])
    new_path = fetch_table(location, tmp_path)
    assert new_path.read_bytes() == content[::-1]
    assert not path.exists()
    for damaged_content in b"", content:
        new_path.write_bytes(damaged_content)
        assert fetch_table(location, tmp_path).read_bytes() == content[::-1]


def test_prefix_has_exactly_its_current_objects(s3_client, bucket, tmp_path):
    files = {"day=1/a.parquet": b"1", "day=2/b.parquet": b"2", "_SUCCESS": b""}
    for name, content in files.items():
        put_object(s3_client, f"{bucket}/rows/{name}", content)
    put_object(s3_client, f"{bucket}/rows-old/c.parquet", b"3")
    assert read_files(fetch_table(f"{bucket}/rows/", tmp_path)) == files
    s3_client.delete_object(Bucket=bucket, Key="rows/day=2/b.parquet")
    del files["day=2/b.parquet"]
    assert read_files(fetch_table(f"{bucket}/rows", tmp_path)) == files


def test_directory_markers_are_no_files_and_other_conflicts_refused(s3_client, bucket, tmp_path):
    files = {"day=1/a.parquet": b"1", "day=2/b.parquet": b"2"}
    for key in "rows", "rows/", "rows/day=1", "rows/day=2_$folder$":
        put_object(s3_client, f"{bucket}/{key}", b"")
    for name, content in files.items():
        put_object(s3_client, f"{bucket}/rows/{name}", content)
    assert read_files(fetch_table(f"{bucket}/rows/", tmp_path)) == files
    for key in "rows/day=1", "rows":
        put_object(s3_client, f"{bucket}/{key}", b"3")
        with pytest.raises(DataError, match="' is both an object and a prefix"):
            fetch_table(f"{bucket}/rows/", tmp_path)
        put_object(s3_client, f"{bucket}/{key}", b"")


@pytest.mark.parametrize("key", ["table", "table/day=1"])
@pytest.mark.parametrize(
    ("marker", "expected"),
    [
        ("_delta_log/0.json", "Delta Lake"),
        ("metadata/v1.metadata.json", "Iceberg"),
        ("_temporary/0/", "_temporary shows"),
        ("_temporary/", "_temporary shows"),
        ("_temporary_$folder$", "_temporary shows"),
        ("_spark_metadata/", "_spark_metadata shows"),
    ],
)
def test_marker_of_uncommitted_rows_is_kept(s3_client, bucket, tmp_path, key, marker, expected):
    put_object(s3_client, f"{bucket}/table/day=1/a.parquet", PART)
    put_object(s3_client, f"{bucket}/table/{marker}", b"")
    with pytest.raises(DataError, match=expected):
        load_rows(create_job(), fetch_table(f"{bucket}/{key}", tmp_path))


@pytest.mark.parametrize(("key", "suffix"), [("a.parquet", ""), ("rows", "/0.parquet")])
def test_date_formats_beside_the_table_apply(s3_client, bucket, tmp_path, key, suffix):
    job = create_job(data={"categorical": {"c": {"values": ["2024-03-01"]}}})
    put_object(s3_client, f"{bucket}/{key}{suffix}", PART)
    assert load_rows(job, fetch_table(f"{bucket}/{key}", tmp_path))[1].categories.all()
    put_object(s3_client, f"{bucket}/{key}.toml", b'date_formats.c = "%d%m%Y"')
    assert not load_rows(job, fetch_table(f"{bucket}/{key}", tmp_path))[1].categories.any()


def test_copy_stays_while_a_run_needs_it(s3_client, bucket, tmp_path, monkeypatch, caplog):
    location, cache = f"{bucket}/rows.csv", tmp_path / "agent" / "cache"
    for name in "first", "second":
        (cache.parent / name).mkdir(parents=True)

    def fetch_content(name, expected=None, **options):
        def has_tables(paths):
            return paths[0].read_bytes() == expected

        run = StoredRun(cache.parent / name, expected and has_tables)
        return fetch_table(location, cache, run, **options).read_bytes()

    def list_contents():
        return sorted(path.read_bytes() for path in cache.rglob("rows.csv"))

    put_object(s3_client, location, b"1")
    assert fetch_content("first") == fetch_content("first", b"1") == b"1"
    assert "has changed" not in caplog.text
    put_object(s3_client, location, b"2")
    cache = cache.parent.rename(tmp_path / "moved") / "cache"
    assert fetch_content("first", is_read_only=True) == fetch_content("second") == b"2"
    assert fetch_content("first", b"1") == b"1"
    assert "has changed, but the run keeps the rows" in caplog.text
    put_object(s3_client, location, b"3")
    assert fetch_content("first", b"unknown") == fetch_content("second") == b"3"
    assert list_contents() == [b"1", b"3"]
    with reserve_addresses(1) as (address,), monkeypatch.context() as patch:
        patch.setenv("AWS_ENDPOINT_URL", f"http://{address}")
        assert fetch_content("first", b"1") == b"1"
    shutil.rmtree(cache.parent / "first")
    fetch_content("second")
    assert list_contents() == [b"3"]


def test_copy_of_release_0_3_0_resumes_its_run(s3_client, bucket, tmp_path):
    put_object(s3_client, location := f"{bucket}/rows.csv", b"1")
    directory = fetch_table(location, tmp_path).parents[1]
    path = directory.rename(directory.with_name(directory.name[:16])) / location
    put_object(s3_client, location, b"2")
    assert fetch_table(location, tmp_path, StoredRun(tmp_path, None)).read_bytes() == b"2"
    assert fetch_table(location, tmp_path, StoredRun(tmp_path, lambda paths: path in paths)) == path


def test_export_during_the_download_leaves_no_copy(s3_client, bucket, tmp_path, monkeypatch):
    put_object(s3_client, f"{bucket}/rows/a.parquet", b"1")
    monkeypatch.setattr(
        s3_download, "sync_path", lambda _: put_object(s3_client, f"{bucket}/rows/b.parquet", b"2")
    )
    with pytest.raises(DataError, match="changed during the download"):
        fetch_table(f"{bucket}/rows", tmp_path)
    assert not any((tmp_path / "s3").iterdir())


def check_failure(location, cache_directory, expected, is_transient=False):
    with pytest.raises(DataError, match=expected) as error:
        fetch_table(location, cache_directory)
    assert error.value.is_transient is is_transient
    assert "secret" not in str(error.value)
    assert "\n" not in str(error.value)


def test_each_failure_has_its_own_message(s3_client, bucket, tmp_path, monkeypatch):
    put_object(s3_client, location := f"{bucket}/rows.csv", b"1")
    for invalid in "", f"key:secret@{location}", f"{location}?key=secret", f"{bucket}/../rows.csv":
        check_failure(invalid, tmp_path, "must have the form s3://BUCKET/KEY")
    for missing in f"{bucket}/other.csv", "absent/rows.csv":
        check_failure(missing, tmp_path, f"s3://{missing}: no object has this key")
    with reserve_addresses(1) as (address,):
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://{address}")
        check_failure(location, tmp_path, f"s3://{location}: the bucket is unreachable", True)


@pytest.mark.parametrize(
    ("code", "status_code", "expected", "is_transient"),
    [
        ("AccessDenied", 403, "access is denied.*kms:Decrypt", False),
        ("InvalidObjectState", 403, "is archived", False),
        ("SlowDown", 503, "unreachable", True),
    ],
)
def test_failed_download_is_classified_by_its_response(
    bucket, tmp_path, code, status_code, expected, is_transient
):
    def fail_downloads(request):
        is_download = request.method == "GET" and "/rows/" in request.path
        return create_error_response(code, status_code) if is_download else None

    with run_s3_server(fail_downloads) as client:
        put_object(client, f"{bucket}/rows/_committed_1", b"{}")
        check_failure(f"{bucket}/rows", tmp_path, expected, is_transient)


@pytest.mark.parametrize("supports_ranges", [False, True])
def test_short_response_is_continued_or_leaves_no_copy(bucket, tmp_path, supports_ranges):
    def truncate_download(request):
        is_download = request.method == "GET" and "/rows.csv" in request.path
        return Response(b"1") if is_download and not (supports_ranges and request.range) else None

    with run_s3_server(truncate_download) as client:
        put_object(client, location := f"{bucket}/rows.csv", b"12")
        if supports_ranges:
            assert fetch_table(location, tmp_path).read_bytes() == b"12"
        else:
            check_failure(location, tmp_path, "1 read, but total bytes expected is 2", True)
            assert not any((tmp_path / "s3").iterdir())


@pytest.mark.parametrize("may_list_bucket", [False, True])
def test_policy_may_allow_only_the_prefix(bucket, tmp_path, caplog, may_list_bucket):
    def enforce_policy(request):
        if "prefix" in request.args:
            is_allowed = may_list_bucket or request.args["prefix"].startswith("2027/rows/")
        else:
            is_allowed = request.method == "PUT" or "/2027/rows/" in request.path
        return None if is_allowed else create_error_response("AccessDenied")

    with run_s3_server(enforce_policy) as client:
        put_object(client, f"{bucket}/2027/rows/0.parquet", PART)
        assert read_files(fetch_table(f"{bucket}/2027/rows", tmp_path)) == {"0.parquet": PART}
        assert ("cannot see whether" in caplog.text) != may_list_bucket
        check_failure(f"{bucket}/2027/other", tmp_path, "access is denied")
        if may_list_bucket:
            put_object(client, f"{bucket}/2027/rows.toml", b"date_formats = {}")
            check_failure(f"{bucket}/2027/rows", tmp_path, "access is denied")


def test_aws_region_precedes_the_default_region(bucket, tmp_path):
    def record_region(request):
        regions.add(request.headers["Authorization"].split("/")[2])

    regions = set()
    with run_s3_server(record_region), pytest.MonkeyPatch.context() as patch:
        patch.setenv("AWS_DEFAULT_REGION", "eu-west-1")
        check_failure(f"{bucket}/rows.csv", tmp_path, "no object")
    assert regions == {"us-east-1"}


@pytest.mark.parametrize("variable", ["AWS_CA_BUNDLE", "SSL_CERT_FILE"])
def test_private_ca_and_proxy_are_used(bucket, tmp_path, variable):
    key, paths = create_key("ec"), (tmp_path / "chain.pem", tmp_path / "key.pem")
    address = x509.IPAddress(ipaddress.ip_address("127.0.0.1"))
    certificate = create_certificate(key, address)
    paths[0].write_bytes(encode_chain([certificate]))
    paths[1].write_bytes(encode_key(key))
    location = f"{bucket}/rows.csv"
    with (
        run_s3_server(certificate_paths=tuple(map(str, paths))),
        reserve_addresses(1) as (proxy_address,),
        pytest.MonkeyPatch.context() as patch,
    ):
        check_failure(location, tmp_path, "certificate is not accepted.*AWS_CA_BUNDLE")
        patch.setenv(variable, str(paths[0]))
        check_failure(location, tmp_path, "no object")
        patch.setenv("HTTPS_PROXY", f"http://user:secret@{proxy_address}")
        check_failure(location, tmp_path, "unreachable .Failed to connect to proxy", True)
        patch.setenv("NO_PROXY", "127.0.0.1")
        check_failure(location, tmp_path, "no object")


def create_certificate(key, address):
    name, now = x509.Name.from_rfc4514_string("CN=storage"), datetime.now(UTC)
    validity = now - timedelta(days=1), now + timedelta(days=1)
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, *validity)
    builder = builder.add_extension(x509.SubjectAlternativeName([address]), False)
    return builder.sign(key, hashes.SHA256())


def load_with_prefix_policy(bucket, cache_directory, prefix, objects, restricts_reads):
    """Allow s3:ListBucket, and with `restricts_reads` s3:GetObject, only in `prefix`."""

    def enforce_policy(request):
        key = request.path.removeprefix(f"/{bucket}/") if restricts_reads else prefix
        is_read = request.method in ("GET", "HEAD")
        is_allowed = not is_read or request.args.get("prefix", key).startswith(prefix)
        return None if is_allowed else create_error_response("AccessDenied")

    with run_s3_server(enforce_policy) as client:
        for key, content in objects.items():
            put_object(client, f"{bucket}/{key}", content)
        return load_rows(create_job(), fetch_table(f"{bucket}/{prefix}", cache_directory))


@pytest.mark.parametrize(
    ("log_key", "format_name"),
    [
        ("_delta_log/00000000000000000000.json", "Delta Lake"),
        ("_delta_log/_last_checkpoint", "Delta Lake"),
        (".hoodie/hoodie.properties", "Hudi"),
        ("metadata/version-hint.text", "Iceberg"),
        ("snapshot/LATEST", "Paimon"),
    ],
)
def test_partition_of_a_delta_table_is_refused_if_its_log_is_denied(
    bucket, tmp_path, log_key, format_name
):
    objects = {"table/day=1/a.parquet": PART, f"table/{log_key}": b"{}"}
    with pytest.raises(DataError, match=f"{format_name} format"):
        load_with_prefix_policy(bucket, tmp_path, "table/day=1", objects, False)


def test_iceberg_part_is_refused_by_its_footer_if_its_log_is_denied(bucket, tmp_path):
    rows = pq.read_table(io.BytesIO(PART)).replace_schema_metadata({"iceberg.schema": "{}"})
    pq.write_table(rows, part := io.BytesIO())
    objects = {"table/data/day=1/a.parquet": PART, "table/data/day=1/b.parquet": part.getvalue()}
    with pytest.raises(DataError, match=r"footer of b\.parquet .* Iceberg format"):
        load_with_prefix_policy(bucket, tmp_path, "table/data/day=1", objects, True)


@pytest.mark.parametrize("restricts_reads", [False, True])
def test_plain_partition_is_read_under_a_policy_for_its_prefix(bucket, tmp_path, restricts_reads):
    objects = {"table/data/day=1/a.parquet": PART, "table/data/day=1/_SUCCESS": b""}
    table = load_with_prefix_policy(bucket, tmp_path, "table/data/day=1", objects, restricts_reads)
    assert table[1].labels.tolist() == [0, 1]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="no response shows the log")
def test_partition_of_a_delta_table_is_refused_if_its_log_is_unreadable(bucket, tmp_path):
    objects = {"table/day=1/a.parquet": PART, "table/_delta_log/_last_checkpoint": b"{}"}
    with pytest.raises(DataError):
        load_with_prefix_policy(bucket, tmp_path, "table/day=1", objects, True)


def test_begun_run_never_selects_the_copy_of_another_run(s3_client, bucket, tmp_path):
    location, paths = f"{bucket}/rows.csv", {}
    for name in "first", "second":
        (tmp_path / name).mkdir()
        put_object(s3_client, location, name.encode())
        paths[name] = fetch_table(location, tmp_path / "cache", StoredRun(tmp_path / name, None))
    for name, expected in paths.items():
        run = StoredRun(tmp_path / name, lambda _: True)
        assert fetch_table(location, tmp_path / "cache", run) == expected
    assert all(path.exists() for path in paths.values())


def test_another_export_in_the_parent_prefix_changes_no_copy(s3_client, bucket, tmp_path):
    put_object(s3_client, location := f"{bucket}/daily/rows.parquet", PART)
    expected = fetch_table(location, tmp_path)
    put_object(s3_client, f"{bucket}/daily/_temporary/0/other", b"1")
    assert fetch_table(location, tmp_path) == expected


@pytest.mark.parametrize("rules", [RunRules(6), RunRules().inherit_cell_rules(RunRules(6))])
def test_earlier_run_or_model_ignores_the_options_object(s3_client, bucket, tmp_path, rules):
    put_object(s3_client, location := f"{bucket}/rows.parquet", PART)
    put_object(s3_client, f"{location}.toml", b'date_formats.c = "%d%m%Y"')
    job = create_job(data={"categorical": {"c": {"buckets": 64}}})
    path = fetch_table(location, tmp_path)
    assert read_date_formats(job, path)
    assert not read_date_formats(job.replace_rules(rules), path)


def test_server_without_etags_is_read(s3_client, bucket, tmp_path, monkeypatch):
    def remove_etags(parsed, **_):
        for fields in parsed, *parsed.get("Contents", ()):
            fields.pop("ETag", None)

    def create_client(attempt_count, create=client_module._create_client):
        client = create(attempt_count)
        client.meta.events.register("after-call.s3", remove_etags)
        return client

    monkeypatch.setattr(client_module, "_create_client", create_client)
    put_object(s3_client, f"{bucket}/rows/a.parquet", PART)
    assert read_files(fetch_table(f"{bucket}/rows", tmp_path)) == {"a.parquet": PART}
    assert fetch_table(f"{bucket}/rows/a.parquet", tmp_path).read_bytes() == PART


def test_damaged_copy_gives_no_incumbent_scores(s3_client, bucket, tmp_path):
    put_object(s3_client, location := f"{bucket}/rows.csv", b"x,score,y\n1,0.9,1\n")
    path = fetch_table(location, tmp_path)
    arguments = create_job(), "score", path
    column = load_score_column(*arguments, get_file_signature(path), tmp_path / "a", False)
    assert column.values.tolist() == [0.9]
    path.write_bytes(path.read_bytes().replace(b"0.9", b"0.1"))
    with pytest.raises(DataError, match="the copy is damaged"):
        load_score_column(*arguments, get_file_signature(path), tmp_path / "b", False)


def test_runs_on_two_versions_of_a_table_keep_their_scans(s3_client, bucket, tmp_path):
    job, location, cache_directory = create_job(), f"{bucket}/rows.csv", tmp_path / "cache"

    def open_version(index):
        (state_directory := tmp_path / str(index)).mkdir()
        put_object(s3_client, location, f"x,y\n{index},1\n5,0\n".encode())
        path = fetch_table(location, cache_directory, StoredRun(state_directory, None))
        statistics = compute_statistics(
            job, scan_table(job, path, cache_directory, isolate=False).moments
        )
        open_table(job, path, statistics, cache_directory, isolate=False)
        return set(cache_directory.glob("*.scan"))

    first_scans, scans = open_version(0), open_version(1)
    assert len(scans) == 2
    (tmp_path / "0").rmdir()  # The next download removes the copy that has lost its last user.
    assert open_version(2) & scans == scans - first_scans
    assert len(list(cache_directory.glob("*.source"))) == 2
