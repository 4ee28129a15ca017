"""For any raw value, the ONNX graph gives the result of `predict`, or marks that row alone."""

import random
import subprocess
import sys
import unicodedata

import numpy as np
import pytest
from onnx.reference import ReferenceEvaluator

from duotrain.compatibility.categories import LegacyEncoder
from duotrain.config.category_values import CategoryError
from duotrain.config.run_rules import RunRules
from duotrain.data.categories import CategoryEncoder
from duotrain.data.statistics import Statistics
from duotrain.errors import DataError
from duotrain.inference.onnx.chunks import CHUNK_TEXT_COUNT
from duotrain.inference.onnx.folding import MAX_TEXT_LENGTH
from duotrain.inference.onnx.graph import build_onnx_model
from duotrain.inference.predict import iterate_scores
from duotrain.model_file import Model
from duotrain.ring import exact_math
from support.category_spellings import AMBIGUOUS_TEXTS, COMMON_SPELLINGS, RARE_SPELLINGS, list_pairs
from support.onnx_fixtures import create_category_graph, create_job, create_session

HASHED = "buckets = 65521"
LISTED = (
    'values = ["pos", "007", "1", "1.1", "1.10", "Café", "NA", "a.", "2024-03-01", '
    '"b", "B", "9:30"]'
)
COLUMNS = {
    "hashed": HASHED,
    "listed": LISTED,
    "listed_words": 'values = ["pos", "Joe\'s Bar", "Null"]',
    "listed_booleans": 'values = ["Y", "N"]',
    "listed_codes": 'values = ["Y", "N", "U"]',
    "listed_integers": 'values = [5411, 7], type = "integer"',
    "listed_texts": 'values = ["007", "7"], type = "text"',
    "hashed_with_case": f"{HASHED}, case_sensitive = true",
    "listed_with_case": f"{LISTED}, case_sensitive = true",
    "text_with_case": f'{HASHED}, type = "text", case_sensitive = true',
    **{name: f'{HASHED}, type = "{name}"' for name in ("text", "integer", "boolean", "date")},
}


def create_graph(column):
    compute_indexes, spec = create_category_graph(f"{column}, embedding_dim = 1")
    return compute_indexes, CategoryEncoder(spec)


@pytest.fixture(scope="module")
def hashed_graph():
    return create_graph(HASHED)


def find_index(encoder, text):
    try:
        return encoder.encode_text(text)[0]
    except CategoryError:
        return None


def generate_texts(count, seed=0):
    """Return known spellings, mutations of them, and random sequences of their parts."""
    generator = random.Random(seed)
    texts = [text for _, text in list_pairs(COMMON_SPELLINGS) + list_pairs(RARE_SPELLINGS)]
    texts += [*AMBIGUOUS_TEXTS, *COMMON_SPELLINGS, "POS", "1.100", "NA", "2023-02-29"]
    parts = [*"000123569.,+-eE T:Z/\t'\"\\`{bBPDHMSi\2\3", "", "pos", " days", "\u0307", "\u017f"]
    composed = [each for each in map(chr, range(0x1F800)) if unicodedata.decomposition(each)]
    marks = [each for each in map(chr, range(0x2000)) if unicodedata.combining(each)]
    for text in generator.choices(texts, k=count):
        mutant = text
        for _ in range(generator.randint(1, 2)):
            start = generator.randint(0, len(mutant))
            stop = start + generator.randint(0, 2)
            mutant = mutant[:start] + generator.choice(parts) + mutant[stop:]
        character = generator.choice(composed)
        letters = [character, *unicodedata.normalize("NFD", character), generator.choice(marks)]
        texts.append(mutant)
        texts += [
            "".join(generator.choices(each, k=generator.randint(1, 5))) for each in (parts, letters)
        ]
    return texts


# Each template has the alternatives of its consecutive parts, with "|" between them.
ZONES = "|z| utc|+01|-0530| +23:59|-23:59| gmt+01:00| -00:00|+0100 cet|+01 pm"
FRACTIONS = "||.0|.5|,25|.000000001|.999999999|.1234567890"
CLOCK = "0|00|1|12|23|24|720|999999999", ":00|:01|:59", ":00|:59", FRACTIONS
NOTATION_TEMPLATES = [
    ("|+|-", "|0|007|5411|" + "9" * 30, "|.|.0|.50|.001", "e|e+|e-|e ", "0|1|02|3|31|32|33|999"),
    ("0|5|005|5411", "|,411|.411| 411|'411", "|,000|.000", "|.5|,5|,50", "-"),
    (
        *("0000|0001|1900|2000|2023|2024|9999", "-1-|-02-|/4/|.12.", "1|01|28|29|30|31", "t| |-"),
        *("0|00|9|12|23|24", ":00|.30|:59", "|:00|.59|:60|:59.5|.00,250", "|| am|pm", ZONES),
    ),
    ("1900|2024|9999", "0101|0229|1231", "t| |_|-", "00|23", "00|:59", "|00|:59", FRACTIONS, ZONES),
    (*CLOCK, "|| am|pm"),
    ("|-", "0|1|999999999", " day| days", " |, | +| -", *CLOCK),
    ("|+|-", "|0 |1.|30 |999999999.", *CLOCK),
    ("interval '", "|+|-", "0|30", "| 0:00:00| 23:59:59.5", "' day|' day to second"),
    ("p|-p|p-", "|0d|999999999999d", "t|t-", "|0h|25h", "|90m|-1m", "|0s|0.5s|-1,25s|61s"),
    ("|a|\u1ea1|\u1b06", *["|\u0301|\u0300|\u0323|\u0345|\u0307|\u05c8|\u0344|i| "] * 5),
]


def generate_notations(count, seed=0):
    """Return `count` texts for each template, most of them at a boundary of their fields."""
    generator = random.Random(seed)
    return [
        "".join(generator.choice(part.split("|")) for part in template)
        for template in NOTATION_TEMPLATES * count
    ]


def test_graph_rewrites_common_spellings(hashed_graph):
    compute_indexes, encoder = hashed_graph
    canonical_texts, texts = zip(*list_pairs(COMMON_SPELLINGS), strict=True)
    expected = encoder.encode_cells(canonical_texts)
    assert compute_indexes(texts) == compute_indexes(canonical_texts) == expected
    assert [compute_indexes([text])[0] for text in texts] == expected
    assert compute_indexes([]) == []


def test_odd_text_marks_only_its_row(hashed_graph):
    compute_indexes, encoder = hashed_graph
    texts = [*AMBIGUOUS_TEXTS, "\x01", "a" * (MAX_TEXT_LENGTH + 1), "a" * 10**6]
    clean_texts = ["web", "\xc9" * MAX_TEXT_LENGTH]
    expected = [None] * len(texts) + encoder.encode_cells(clean_texts)
    assert compute_indexes(texts + clean_texts) == expected


def test_long_user_agent_is_scored(hashed_graph):
    compute_indexes, encoder = hashed_graph
    texts = ["Mozilla/5.0 (iPhone) " * 45, "7-ELEVEN 2011"]
    assert compute_indexes(texts) == encoder.encode_cells(texts)


@pytest.mark.parametrize("column", COLUMNS.values(), ids=COLUMNS)
def test_no_text_gets_another_index_than_in_predict(column, capfd):
    compute_indexes, encoder = create_graph(column)
    texts = generate_texts(3000) + generate_notations(300)
    texts = [text for text in texts if len(text.rstrip(" ")) <= MAX_TEXT_LENGTH]
    indexes, expected = compute_indexes(texts), [find_index(encoder, text) for text in texts]
    rows = zip(texts, indexes, expected, strict=True)
    assert [text for text, index, each in rows if index != each] == []
    assert capfd.readouterr().err == ""  # RE2 logs each match of a pattern that is too large.


@pytest.mark.parametrize(("values", "text"), [([5411, 5812], "5999."), (["Grosshandel"], "Groß")])
def test_unlisted_text_that_predict_scores_does_not_fail(values, text):
    compute_indexes, encoder = create_graph(f"values = {values}")
    assert compute_indexes([text]) == encoder.encode_cells([text]) == [len(values)]


def test_log1p_has_the_bits_of_predict():
    generator = np.random.default_rng(0)
    boundaries = np.ldexp([[1.0], [2 * exact_math.SQRT_HALF]], np.r_[0:60, 1020:1024]).ravel() - 1
    magnitudes = [boundaries, *(np.nextafter(boundaries, limit) for limit in (0, np.inf))]
    magnitudes += [10 ** generator.uniform(-20, 20, 2000), [np.finfo(float).max]]
    values = np.concatenate(magnitudes)
    values[::2] *= -1
    names = [f"x{index}" for index in range(len(values))]
    job = create_job(f"numeric = {names}, log1p = {names}", '{ type = "linear", out_features = 1 }')
    # With this mean and standard deviation, any other bit pattern is an outlier.
    expected = np.copysign(exact_math.log1p(np.abs(values)), values)
    statistics = Statistics(expected, np.full(len(values), 1e-100))
    tensors = {"silo.0.weight": np.ones((1, len(values))), "silo.0.bias": np.zeros(1)}
    session = create_session(Model(job, tensors, statistics, 1))
    assert session.run(["logits"], {"numeric": values[None]})[0].tolist() == [[0]]


def test_layer_norm_is_float64_in_the_reference_evaluator():
    layers = '{ type = "layer_norm", eps = 0.1 }, { type = "linear", out_features = 1 }'
    job = create_job('numeric = ["a", "b", "c"]', layers)
    tensors = {"silo.0.weight": np.ones(3), "silo.0.bias": np.zeros(3)}
    tensors |= {"silo.1.weight": np.eye(1, 3), "silo.1.bias": np.zeros(1)}
    graph = build_onnx_model(Model(job, tensors, Statistics(np.zeros(3), np.ones(3)), 1))
    row = np.array([1000.25, 1000.5, 1000.0625])
    (logits,) = ReferenceEvaluator(graph).run(["logits"], {"numeric": row[None]})
    assert logits[0, 0] == pytest.approx(
        (row[0] - row.mean()) / np.sqrt(row.var() + 0.1), abs=1e-12
    )


@pytest.mark.parametrize("column_index", range(3), ids=["plain", "log1p", "null_in_training"])
def test_graph_marks_exactly_the_numbers_that_predict_refuses(tmp_path, column_index):
    job = create_job(
        'numeric = ["a", "b", "c"], log1p = ["b"]', '{ type = "linear", out_features = 1 }'
    )
    tensors = {"silo.0.weight": np.full((1, 3), 1e-4), "silo.0.bias": np.zeros(1)}
    model = Model(job, tensors, Statistics(np.array([40, 0, 0.0]), np.array([2, 0.05, 1e300])), 1)
    session, path, outcomes = create_session(model), tmp_path / "rows.csv", set()
    magnitudes = [0, 1, 16344, 16344.01, 16424, 16424.01, 1e9, 1e20, 1.1e20, 1e177, 1e178, 1e308]
    for value in [*magnitudes, *np.negative(magnitudes), np.nan, np.inf, -np.inf]:
        rows = np.ones((2, 3))
        rows[1, column_index] = value
        np.savetxt(path, rows, delimiter=",", header="a,b,c", comments="")
        scores, is_valid = session.run(["scores", "is_valid"], {"numeric": rows})
        try:
            ((_, expected),) = iterate_scores(model, path)
        except DataError:
            assert is_valid.tolist() == np.isfinite(scores[:, 0]).tolist() == [True, False]
            outcomes.add("refused")
        else:
            np.testing.assert_allclose(scores, expected)
            assert is_valid.all()
            outcomes.add("scored")
    assert outcomes == {"refused", "scored"}
    assert session.run(["scores"], {"numeric": np.zeros((0, 3))})[0].shape == (0, 1)


def test_padded_value_of_only_invisible_characters_is_scored():
    compute_indexes, encoder = create_graph('values = ["pos", "\u200b"]')
    assert find_index(encoder, "\u200b  ") == 1
    assert compute_indexes(["\u200b  ", "\u200b", "", " pos "]) == [1, 1, 2, 0]


def create_wide_model(column_texts, rules=None):
    """Return a model whose logit is the sum of each column's index times 2**(16 * column)."""
    names = [f"c{index:02}" for index in range(len(column_texts))]
    columns = ", ".join(
        f"categorical.{name} = {{ {text}, embedding_dim = 1 }}"
        for name, text in zip(names, column_texts, strict=True)
    )
    job = create_job(columns, '{ type = "linear", out_features = 1, bias = false }')
    tensors = {
        f"embeddings.{name}.weight": np.arange(float(spec.category_count))[:, None]
        for name, spec in job.data.categorical.items()
    }
    tensors["silo.0.weight"] = 2.0 ** (16 * np.arange(len(names)))[None]
    job = job.replace_rules(rules or RunRules())
    return Model(job, tensors, Statistics(np.zeros(0), np.ones(0)), 1)


@pytest.mark.parametrize("row_count", [0, 1, CHUNK_TEXT_COUNT - 2, 3 * CHUNK_TEXT_COUNT])
def test_columns_that_share_a_subgraph_keep_their_own_indexes(row_count):
    model = create_wide_model([HASHED, LISTED, "buckets = 101"])
    encoders = [CategoryEncoder(spec) for spec in model.job.data.categorical.values()]
    rows = [(f"Shop {i}", (" POS", "x", "7")[i % 3], f"00{i % 7}") for i in range(row_count)]
    inputs = {"categorical": np.array(rows, object).reshape(-1, 3)}
    (logits,) = create_session(model).run(["logits"], inputs)
    indexes = np.array([list(map(find_index, encoders, row)) for row in rows]).reshape(-1, 3)
    np.testing.assert_array_equal(logits, indexes @ model.tensors["silo.0.weight"].T)


def measure_column_bytes(rules=None):
    """Return what one more column adds to the file."""
    models = (create_wide_model(["buckets = 2"] * count, rules) for count in (1, 2))
    small_bytes, large_bytes = (build_onnx_model(model).ByteSize() for model in models)
    return large_bytes - small_bytes


def test_further_column_does_not_repeat_the_tables():
    assert measure_column_bytes() < 5000


def test_further_column_of_an_earlier_release_does_not_repeat_the_patterns():
    assert measure_column_bytes(RunRules.from_setup_version(2)) < 5000


@pytest.mark.parametrize("rules", [RunRules(1, 1), RunRules(2, 2), RunRules(5, 3)])
def test_columns_of_an_earlier_release_that_share_a_subgraph_keep_their_own_indexes(rules):
    model = create_wide_model([HASHED, LISTED, 'values = ["x", "09:30:00"]'], rules)
    encoders = [LegacyEncoder(spec, rules) for spec in model.job.data.categorical.values()]
    listed_texts = " pos", "x", "9:30", "007"
    rows = [(f"Shop {i}", listed_texts[i % 4], listed_texts[i % 3]) for i in range(1500)]
    (logits,) = create_session(model).run(["logits"], {"categorical": np.array(rows, object)})
    indexes = np.transpose(list(map(LegacyEncoder.encode_cells, encoders, zip(*rows, strict=True))))
    np.testing.assert_array_equal(logits, indexes @ model.tensors["silo.0.weight"].T)


LONG_TEXT_PROGRAM = """
import sys
import numpy as np
import onnxruntime

session = onnxruntime.InferenceSession(sys.argv[1])
texts = [["x" * 1000], *([f"shop {index}"] for index in range(6000))]
assert session.run(["is_valid"], {"categorical": np.array(texts, object)})[0].all()
print(open("/proc/self/status").read().split("VmHWM:")[1].split()[0])
"""


def test_long_text_does_not_multiply_the_memory_of_other_rows(tmp_path):
    """With one character matrix for all rows, the call takes over 1 GB."""
    path = tmp_path / "model.onnx"
    path.write_bytes(build_onnx_model(create_wide_model([HASHED])).SerializeToString())
    peak_kilobytes = int(subprocess.check_output([sys.executable, "-c", LONG_TEXT_PROGRAM, path]))
    assert peak_kilobytes < 500_000


def test_graph_scores_every_notation_that_predict_scores(hashed_graph):
    compute_indexes, encoder = hashed_graph
    texts = [text for _, text in list_pairs(RARE_SPELLINGS)]
    assert compute_indexes(texts) == encoder.encode_cells(texts)
    assert [compute_indexes([text])[0] for text in texts] == encoder.encode_cells(texts)
