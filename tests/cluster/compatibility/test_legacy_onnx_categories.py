"""The ONNX graph of an earlier release's model gives the index or the refusal of `predict`."""

import random
import unicodedata

import mmh3
import pytest

from duotrain.compatibility.categories import LegacyEncoder
from duotrain.config.category_text import NORMALIZER_BY_VERSION, normalize_category, normalize_code
from duotrain.config.run_rules import RunRules
from support.onnx_fixtures import create_category_graph

HASHED = "buckets = 4093, embedding_dim = 1"
LISTED = (
    'values = ["pos", "007", "1", "1.5", "Café", "NA", "a.b*", "2024-01-05"], embedding_dim = 1'
)
NORMALIZED_TEXTS = [
    *("", "  ", " pos ", "a  b ", "02134", "+7", "7.00", " -007.0", "-0", "0" * 30 + "7", "9" * 18),
    *("FALSE", "fal\u017fe", "NA", " null", "\\N", "#N/A", "nan", "12E3", "1.5", "-0.25", "1" * 40),
    *("Café", "東京", "서울", "दिल्ली", "กรุงเทพฯ", "Hà Nội", "2024-01-05", "2024-01-05 10:00:00.5"),
    "123e4567-e89b-12d3-a456-426614174000",
]
REWRITTEN_TEXTS = [
    *("1.50", ".5", "1e-05", "0E-10", "0" + "1" * 30, "\tpos", "pos\xa0", "pos\n", "Cafe\u0301"),
    *("\u212b", "\u1100\u1161", "2024-01-05T10:00:00Z", "2024-01-05 00:00:00", "10:00:00.000"),
    "123E4567-E89B-12D3-A456-426614174000",
]


class InvalidRowError(Exception):
    pass


def create_index_function(column, setup_version=5, category_version=3):
    """Return a function that raises if the graph marks a text, and the encoder of `predict`."""
    rules = RunRules(setup_version, category_version)
    compute_optional_indexes, spec = create_category_graph(column, rules)

    def compute_indexes(texts):
        if None in (indexes := compute_optional_indexes(texts)):
            raise InvalidRowError
        return indexes

    return compute_indexes, LegacyEncoder(spec, rules)


@pytest.fixture(scope="module", params=[HASHED, LISTED], ids=["hashed", "listed"])
def graph_and_encoder(request):
    return create_index_function(request.param)


def test_graph_normalizes_spaces_integers_booleans_and_nulls(graph_and_encoder):
    compute_indexes, encoder = graph_and_encoder
    assert compute_indexes(NORMALIZED_TEXTS) == encoder.encode_cells(NORMALIZED_TEXTS)
    for text in NORMALIZED_TEXTS:
        assert compute_indexes([text]) == encoder.encode_cells([text])
    assert compute_indexes([]) == []


def test_graph_of_an_earlier_release_scores_every_notation(graph_and_encoder):
    compute_indexes, encoder = graph_and_encoder
    assert compute_indexes(REWRITTEN_TEXTS) == encoder.encode_cells(REWRITTEN_TEXTS)
    for text in REWRITTEN_TEXTS:
        expected = encoder.encode_cells([text])
        assert compute_indexes([text]) == compute_indexes([normalize_category(text)]) == expected


@pytest.mark.parametrize("text", ["POS", "pos.", "CAFÉ", "1,5", "True", "A.B*"])
def test_graph_refuses_a_misspelled_listed_value_like_predict(text):
    compute_indexes, encoder = create_index_function(LISTED)
    assert encoder.find_misspelled_value(text) is not None
    with pytest.raises(InvalidRowError):
        compute_indexes([text])


@pytest.mark.parametrize("text", ["t", "F", "Yes", "n"])
def test_graph_refuses_an_unlisted_boolean_word_unless_the_run_accepted_it(text):
    column = 'values = ["true", "false"], embedding_dim = 1'
    compute_indexes, _ = create_index_function(column)
    assert compute_indexes(["TRUE", "false", "tf", "none", "\xe9"]) == [0, 1, 2, 2, 2]
    with pytest.raises(InvalidRowError):
        compute_indexes([text])
    compute_indexes, _ = create_index_function(column, setup_version=4)
    assert compute_indexes([text]) == [2]


@pytest.mark.parametrize("text", ["true", "FALSE", "1", "t"])
def test_graph_refuses_a_boolean_beside_listed_boolean_words(text):
    compute_indexes, _ = create_index_function('values = ["Y", "N"], embedding_dim = 1')
    assert compute_indexes(["Y", "N", "U", "2", ""]) == [0, 1, 2, 2, 2]
    with pytest.raises(InvalidRowError):
        compute_indexes([text])


def test_format_1_model_hashes_the_text_that_it_was_trained_on():
    compute_indexes, _ = create_index_function(HASHED, category_version=1)
    texts = ["1.50", "Cafe\u0301", " 007", "2024-01-05 00:00:00", "\tpos", "0" + "1" * 30]
    expected = [mmh3.hash(normalize_code(text), signed=False) % 4093 for text in texts]
    assert compute_indexes(texts) == expected


@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize(
    "column", [HASHED, 'values = ["9:30", "09:30:00", "10:30", "30 days"], embedding_dim = 1']
)
def test_time_gets_the_index_of_predict_raw_or_after_the_remedy(column, version):
    compute_indexes, encoder = create_index_function(column, category_version=version)
    generator = random.Random(version)
    dates = ["0000-00-00", "0000-01-01", "2023-02-29", "2024-02-29", "1900-02-29", "2000-02-29"]
    times = ["00:00:00", "24:00:00", "24:00", "24:30", "23:59:60", "10:61", "10:30:00,50"]
    zones = ["", "", "Z", " UTC", "+01", "-0530", "+23:60", "+24:00"]
    pieces = [*dates, "2024-04-31", "2024-13-01", "2024-12-31"], " T", times, zones
    texts = ["".join(map(generator.choice, pieces)) for _ in range(500)]
    texts += ["0001-01-01T00:00:00+01:00", "9999-12-31T23:59:59-05:00", "9999-12-31T24:00:00Z"]
    texts += ["0 days 00:01:00", "-1 days +23:59:59.5", "\ufeff10:30", "a\0 \x1a", "10:30:00,0"]
    accepted = ["0000-00-00 00:00:00", "9:30", "09:30", "9:30:00", "10:30", "24:00", "030 days"]
    assert compute_indexes(accepted) == encoder.encode_cells(accepted)
    expected = encoder.encode_cells(texts)
    assert compute_indexes(texts) == expected
    assert compute_indexes(list(map(NORMALIZER_BY_VERSION[version], texts))) == expected


def test_misspelled_value_is_found_in_a_long_list(capfd):
    values = [f"merchant number {index}" for index in range(3000)]
    compute_indexes, _ = create_index_function(f"values = {values}, embedding_dim = 1")
    assert compute_indexes([values[-1], "other"]) == [2999, 3000]
    with pytest.raises(InvalidRowError):
        compute_indexes([values[-1].upper()])
    assert compute_indexes(["\u6771\u4eac"]) == [3000]
    assert capfd.readouterr().err == ""  # RE2 logs each match of a pattern that is too large.


def generate_texts(round_count):
    """Yield fragments of values, numbers, durations and Unicode sequences, some with padding."""
    generator = random.Random(0)
    choose = generator.choice
    typed_parts = [*"00157.+-eE T:Z\t", "00", "pos", "true", "NA", "2024-01-05", "10:00:00", "UTC"]
    typed_parts += [*',"\ufeff\0\x1a\u2026', '""']
    composed = [each for each in map(chr, range(0x11A00)) if unicodedata.decomposition(each)]
    composed += map(chr, range(0xAC00, 0xD7A4, 37))
    marks = [each for each in map(chr, range(0x1000)) if unicodedata.combining(each)]
    digits = ["", "0", "1", "007", "50", "9" * 20]
    exponents = ["", "", "e5", "E+05", "e-12", "e+999", "E-999", "e+1000"]
    clocks = ["", " 00:00:00", " +23:59:59.5", " 99:99:99.000000001"]
    for _ in range(round_count):
        character = choose(composed)
        unicode_parts = [character, *unicodedata.normalize("NFD", character)]
        unicode_parts += [choose(marks), choose("\u0301\u0323\u0327\u0345\u1161\u11a8")]
        texts = [
            "".join(generator.choices(parts, k=generator.randint(1, 4)))
            for parts in (typed_parts, unicode_parts)
        ]
        texts.append(
            "".join(map(choose, (["", "+", "-"], digits, ["", ".", ","], digits, exponents)))
        )
        texts.append("".join(map(choose, (["", "-"], digits, [" days"], clocks))))
        yield from texts
        yield choose("\t\xa0\ufeff") + choose(texts) + choose("\n\0\u3000")
        yield '\ufeff"' + choose(texts).replace('"', '""') + '"'


@pytest.mark.parametrize("version", [1, 2, 3])
@pytest.mark.parametrize("column", [HASHED, LISTED], ids=["hashed", "listed"])
def test_random_text_never_gets_another_index(column, version):
    compute_indexes, spec = create_category_graph(column, rules := RunRules(5, version))
    encoder, texts = LegacyEncoder(spec, rules), list(generate_texts(3000))
    for text, index in zip(texts, compute_indexes(texts), strict=True):
        is_refused = encoder.find_misspelled_value(text) is not None
        assert [index] == ([None] if is_refused else encoder.encode_cells([text])), ascii(text)


@pytest.mark.parametrize("category_version", [1, 2, 3])
def test_graph_scores_no_listed_column_text_that_predict_refuses(category_version):
    values = ["pos", "fish", "Straße", "Café", "1", "1.5", "70", "\u30ac\u30b9", "a b", "İzmir"]
    compute_indexes, encoder = create_index_function(
        f"values = {[*values, '2024-01-05', 'false']}, embedding_dim = 1",
        category_version=category_version,
    )
    spellings = [*values, "\ufb01sh", "STRASSE", "\uff76\uff9e\uff7d", "1,50", "+01", "7e+1", "0"]
    spellings += ["true", "a\xa0b", "2024-01-05 00:00", "\xb9", "po\u017f", "other", "2,5"]
    generator, refused_count = random.Random(0), 0

    def vary_character(character):
        wide = chr(ord(character) + 0xFEE0) if "!" <= character <= "~" else character
        return generator.choice([character] * 4 + [character.upper(), character.lower(), wide])

    for _ in range(3000):
        text = generator.choice(spellings) + generator.choice(["", "", "", ".", " .", "\u2026"])
        text = "".join(map(vary_character, text))
        try:
            indexes = compute_indexes([text])
        except InvalidRowError:
            assert encoder.find_misspelled_value(text) is not None, ascii(text)
            refused_count += 1
            continue
        assert encoder.find_misspelled_value(text) is None, ascii(text)
        assert indexes == encoder.encode_cells([text]), ascii(text)
    assert 1000 < refused_count < 2800
    unlisted = ["Großbritannien", "Spaß", "shop\xa0b", "\uff57\uff45\uff42", "東京", "2.5"]
    assert compute_indexes(unlisted) == [len(values) + 2] * len(unlisted)


@pytest.mark.parametrize("version", [2, 3])
def test_hashed_comma_text_gets_the_index_of_predict(version):
    compute_indexes, encoder = create_index_function(HASHED, category_version=version)
    texts = ["3,7", "3.7", " 3,0", "-0,05", "-0,0", "3,10", "03,1", "1,2,3", ",", "a,0", ""]
    indexes = compute_indexes(texts)
    assert indexes == encoder.encode_cells(texts)
    assert (indexes[0] == indexes[1]) == (version == 3)


@pytest.mark.parametrize(
    ("values", "unlisted", "misspelled"),
    [
        (
            ["Θεσσαλονίκη", "Πάτρα", "Βόλος", "7"],
            ["Πειραιάς", "Πάρος", "Πάρος…"],
            ["βόλος", "ϐόλος", "Πάτρα…"],
        ),
        (["ลำปาง", "ลำพูน", "กำแพงเพชร"], ["ลำนาง"], ["ล\u0e4d\u0e32ปาง", "ลำปาง."]),
        (["東京1区", "大阪2区"], ["京阪\uff11区"], ["東京\uff11区"]),
    ],
    ids=["greek", "thai", "japanese"],
)
def test_unlisted_non_latin_text_is_marked_only_if_predict_refuses_it(values, unlisted, misspelled):
    compute_indexes, encoder = create_index_function(f"values = {values}, embedding_dim = 1")
    assert compute_indexes(unlisted) == [len(values)] * len(unlisted)
    for text in misspelled:
        assert encoder.find_misspelled_value(text) is not None
        with pytest.raises(InvalidRowError):
            compute_indexes([text])


@pytest.mark.parametrize("value", [".", "..."])
def test_null_does_not_resemble_a_listed_value_of_points(value):
    compute_indexes, _ = create_index_function(f'values = ["web", "{value}"], embedding_dim = 1')
    assert compute_indexes(["web", value, "", "other"]) == [0, 1, 2, 2]


@pytest.mark.parametrize("version", [1, 2, 3])
def test_odd_text_marks_only_its_row(version):
    compute_indexes, spec = create_category_graph(HASHED, rules := RunRules(version, version))
    texts = ["5411.", "5411", "+005411."]  # The model may have trained on each of these.
    texts += ["x" * 2000, "x" + " " * 2000, "\x02"]
    expected = LegacyEncoder(spec, rules).encode_cells(texts)
    assert compute_indexes([*texts, "\t" + "x" * 1000, "\t\x02"]) == [*expected, None, None]


@pytest.mark.parametrize(("values", "text"), [([5411, 5812], "5999."), (["Grosshandel"], "Groß")])
def test_unlisted_text_that_resembles_no_listed_value_is_scored(values, text):
    column = f"values = {values}, embedding_dim = 1"
    compute_indexes, _ = create_category_graph(column, RunRules(5, 3))
    assert compute_indexes([text, str(values[0]), "other"]) == [len(values), 0, len(values)]


@pytest.mark.parametrize("version", [1, 2, 3])
def test_long_or_marked_text_that_cannot_be_a_listed_value_is_scored(version):
    compute_indexes, spec = create_category_graph(LISTED, rules := RunRules(5, version))
    texts = ["Mozilla/5.0 (iPhone, like Gecko) " * 40, "Caf\xe9 " * 300, "a. " * 400, "A\x02"]
    texts += ["\t" + "x" * 2000, "\u041c\u043e" * 600 + "."]
    assert compute_indexes(texts) == LegacyEncoder(spec, rules).encode_cells(texts)
    assert compute_indexes(["POS" + "." * 1500, "\t" * 1500 + "POS"]) == [None, None]
