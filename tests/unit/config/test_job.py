import re
from pathlib import Path

import pytest

from duotrain.config.job import AdamWSpec, SgdSpec, normalize_category
from duotrain.config.job_file import get_job_hash, load_job, parse_job
from duotrain.errors import ConfigError
from support.data_fixtures import create_job

JOB_TEXT = """\
name = "card-fraud"
seed = 7

[data]
label = "is_fraud"
numeric = ["amount", "f00"]
log1p = ["amount"]

[data.categorical]
merchant = { buckets = 4096, embedding_dim = 8 }
channel = { values = ["pos", "web", "atm"] }

[model]
silo = [{ type = "linear", out_features = 32 }, { type = "relu" }]
server = [{ type = "linear", out_features = 1 }]
loss = { type = "bce", pos_weight = 1.0 }

[training]
batch_size = 64
steps = 100
optimizer = { type = "sgd", lr = 0.05, momentum = 0.9 }
"""


def test_widths_and_defaults():
    job = parse_job(JOB_TEXT)
    assert job.data.column_names == ("amount", "f00", "channel", "merchant", "is_fraud")
    assert (job.data.input_width, job.get_cut_width(), job.get_output_width()) == (14, 32, 1)
    assert (job.mode, job.training.straggler_policy) == ("secure", "wait")
    assert job.training.optimizer == SgdSpec(lr=0.05, momentum=0.9)
    assert job.get_weight_limit() == 16


def test_adamw_defaults_follow_pytorch():
    job = create_job(training={"optimizer": {"type": "adamw"}})
    assert job.training.optimizer == AdamWSpec(1e-3, (0.9, 0.999), 1e-8, 0.01)
    assert job.get_weight_limit() == 32


@pytest.mark.parametrize(("pos_weight", "scale"), [(0.1, 1), (16, 1), (17, 2), (1000, 64)])
def test_gradient_scale_follows_the_class_weight(pos_weight, scale):
    job = create_job(model={"loss": {"type": "bce", "pos_weight": pos_weight}})
    assert (job.get_gradient_scale(), job.get_headroom_bits()) == (scale, 0)


@pytest.mark.parametrize("optimizer", ["adam", "adamw"])
@pytest.mark.parametrize(
    ("pos_weight", "scale", "headroom_bits"),
    [(0.1, 1, 0), (1, 1, 0), (16, 16, 0), (17, 16, 1), (256, 16, 4), (1000, 64, 4)],
)
def test_row_limits_of_adam_cover_the_class_weight(optimizer, pos_weight, scale, headroom_bits):
    loss = {"type": "bce", "pos_weight": pos_weight}
    job = create_job(model={"loss": loss}, training={"optimizer": {"type": optimizer}})
    assert (job.get_gradient_scale(), job.get_headroom_bits()) == (scale, headroom_bits)
    assert scale * 2**headroom_bits >= pos_weight


def test_either_model_part_may_be_empty():
    layers = [{"type": "linear", "out_features": 1}]
    assert create_job(model={"silo": layers, "server": []}).get_cut_width() == 1
    data = {"categorical": {"c": {"values": ["a", "b"]}}}
    assert create_job(data=data, model={"silo": [], "server": layers}).get_cut_width() == 4


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("seed = 7", "sed = 7", "unknown key 'sed'; did you mean seed?"),
        ("seed = 7", "seed = -1", "seed: -1 is invalid; expected int >= 0"),
        ("seed = 7", "seed = true", "seed: True is invalid"),
        ("seed = 7", "seed = ", "invalid TOML"),
        ("seed = 7", "seed =\u00a07", "NO-BREAK SPACE"),
        ("seed = 7", "seed = \u201c7\u201d", "LEFT DOUBLE QUOTATION MARK"),
        ("seed = 7", "seed = " + "[" * 5000, "invalid TOML"),
        ("seed = 7", 'mode = "fast"', "use one of plaintext, secure"),
        ("steps = 100", "", "training: the key steps is missing"),
        ("steps = 100", 'steps = "100"', "training.steps: '100' is invalid; expected int"),
        ("= 64", "= 0", "training.batch_size: 0 is invalid"),
        ("= 64", "= 10_000_000", "expected int <= 65536"),
        ("0.05", "nan", "training.optimizer.lr: nan is invalid"),
        ("0.05", "inf", "training.optimizer.lr: inf is invalid"),
        ("momentum = 0.9", "nesterov = true", "nesterov needs a momentum"),
        ("momentum = 0.9", "betas = [0.9, 0.99]", "unknown key 'betas'"),
        ('"sgd"', '"rmsprop"', "use one of sgd, adam, adamw"),
        ('{ type = "relu" }', '"relu"', "model.silo[1]: 'relu' is not a table"),
        ('{ type = "relu" }', "{}", "model.silo[1]: type is missing"),
        ('"relu"', '"residual", layers = []', "length >= 1"),
        ('"relu"', '"residual", layers = [{ type = "residual" }]', "'residual' is not supported"),
        (
            '"relu"',
            '"residual", layers = [{ type = "linear", out_features = 3 }]',
            "set out_features = 32 in its last linear layer",
        ),
        ('"relu"', '"batch_norm"', "couples the rows of a batch"),
        ('"relu"', '"BatchNorm1d", momentum = 0.1', "couples the rows of a batch"),
        ("server = [", 'server = [{ type = "dropout" }, ', "move it to silo"),
        ("out_features = 1 ", "out_features = 2 ", "2 outputs, but bce takes 1"),
        ('"bce", pos_weight = 1.0', '"cross_entropy"', "one output per class"),
        ("silo = [", "# [", "merchant sets embedding_dim"),
        (", embedding_dim = 8", "", "4102 model inputs and the limit is 4096"),
        ("4096, embedding_dim = 8", "1048576, embedding_dim = 64", "parameters and the limit"),
        ("buckets = 4096, ", "", "data.categorical.merchant: set exactly one"),
        ('"pos", "web"', '"07", 7', "value '7' is listed 2 times"),
        ('"f00"', '"is_fraud"', "column 'is_fraud' is listed 2 times"),
        ('log1p = ["amount"]', 'log1p = ["age"]', "add it to numeric"),
        ("steps = 100", "steps = 5\nschedule = { warmup_steps = 6 }", "at most steps (5)"),
        ("[model]", "[precision]\nweight_limit = 24\n[model]", "use a power of two"),
        ("[model]", "[validation]\nearly_stopping = {}\n[model]", "set interval"),
        (
            "[model]",
            '[validation]\ninterval = 5\nearly_stopping = { metric = "accuracy" }\n[model]',
            "this loss does not report",
        ),
    ],
    ids=lambda value: value[:30],
)
def test_invalid_job_gets_one_line(old, new, message):
    with pytest.raises(ConfigError, match=re.escape(message)) as error:
        parse_job(JOB_TEXT.replace(old, new), "job.toml")
    assert str(error.value).startswith("job.toml: ")
    assert "\n" not in str(error.value)


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig"])
@pytest.mark.parametrize("line_ending", ["\n", "\r\n", "\r"])
def test_line_endings_and_byte_order_mark_keep_the_hash(tmp_path, encoding, line_ending):
    path = tmp_path / "job.toml"
    path.write_bytes(JOB_TEXT.replace("\n", line_ending).encode(encoding))
    assert get_job_hash(load_job(path)) == get_job_hash(parse_job(JOB_TEXT))


@pytest.mark.parametrize(
    ("content", "message"),
    [(None, "cannot read"), (JOB_TEXT.encode("utf-16"), "not UTF-8"), (b"#" * 2**21, "1 MiB")],
    ids=["missing", "utf-16", "large"],
)
def test_unreadable_file_is_refused(tmp_path, content, message):
    if content is not None:
        (tmp_path / "job.toml").write_bytes(content)
    with pytest.raises(ConfigError, match=message):
        load_job(tmp_path / "job.toml")


def test_hash_covers_content_and_not_text():
    expected = get_job_hash(parse_job(JOB_TEXT))
    merchant = "merchant = { buckets = 4096, embedding_dim = 8 }\n"
    reordered = JOB_TEXT.replace(merchant, "").replace("\n[model]", merchant + "[model]")
    restated = '# approved\nmode = "secure"\n' + reordered.replace("= 1.0", "= 1")
    assert get_job_hash(parse_job(restated)) == expected
    assert get_job_hash(parse_job('mode = "plaintext"\n' + JOB_TEXT)) != expected
    assert get_job_hash(parse_job(JOB_TEXT.replace("0.05", "0.0500001"))) != expected


def test_warm_start_is_relative_to_the_job_and_need_not_exist(tmp_path):
    text = JOB_TEXT.replace("[model]", '[model]\nwarm_start = "old.safetensors"')
    (tmp_path / "job.toml").write_text(text)
    job = load_job(tmp_path / "job.toml")
    assert job.model.warm_start == str(tmp_path / "old.safetensors")
    assert get_job_hash(job) == get_job_hash(parse_job(text)) != get_job_hash(parse_job(JOB_TEXT))


@pytest.mark.parametrize(
    ("value", "expected"),
    [(" 007 ", "7"), (7, "7"), ("7.00", "7"), ("-0", "0"), ("-012", "-12"), ("TRUE", "true")],
)
def test_category_spellings_are_normalized(value, expected):
    assert normalize_category(value) == expected


def test_documented_jobs_load():
    page = (Path(__file__).parents[3] / "docs" / "job-file.md").read_text()
    examples = re.findall(r"```toml\n(.*?)```", page, re.DOTALL)
    assert [parse_job(example) for example in examples]


@pytest.mark.parametrize("key", ["weight_limit", "gradient_scale"])
def test_hash_covers_the_scale_in_effect(monkeypatch, key):
    job = parse_job(JOB_TEXT)
    expected, default = get_job_hash(job), getattr(job, f"get_{key}")()
    assert get_job_hash(parse_job(f"{JOB_TEXT}\n[precision]\n{key} = {default}")) == expected
    monkeypatch.setattr(type(job), f"get_{key}", lambda job: 2 * default)
    assert get_job_hash(job) != expected


def test_hash_covers_the_headroom(monkeypatch):
    job = parse_job(f"{JOB_TEXT}\n[precision]\ngradient_scale = 64")
    expected, headroom_bits = get_job_hash(job), job.get_headroom_bits()
    monkeypatch.setattr(type(job), "get_headroom_bits", lambda job: headroom_bits + 1)
    assert get_job_hash(job) != expected


@pytest.mark.parametrize(("buckets", "expected"), [(2, 50), (12288, 21), (2**20, 8)])
def test_default_checkpoint_interval_bounds_the_retained_silo_sums(buckets, expected):
    text = JOB_TEXT.replace("buckets = 4096", f"buckets = {buckets}")
    job, restated = parse_job(text), parse_job(f"{text}checkpoint_interval = {expected}")
    assert job.get_checkpoint_interval() == expected
    assert get_job_hash(restated) == get_job_hash(job)
    assert parse_job(f"{text}checkpoint_interval = 300").get_checkpoint_interval() == 300
