"""`words` follows its documented rule on every interpreter, with and without a field index."""

import hashlib
import random
import sys
import unicodedata

import msgspec
import pytest

from tests.support.tables import build_indexes, build_table
from topicring.curve.interval import KEY_SPACE
from topicring.index import filtered_search
from topicring.model.character_classes import UNASSIGNED, UNASSIGNED_SYMBOL, list_class_runs
from topicring.model.filters import compile_filter
from topicring.model.query import Query
from topicring.model.words import fold_text, split_words
from topicring.oracle.filters import list_words
from topicring.protocol.replica_messages import HITS_DECODER

# Those of Unicode 14, without surrogates and with few of private use.
CHARACTERS = [
    chr(code_point)
    for run, character_class in list_class_runs()
    for code_point in run
    if character_class not in (UNASSIGNED, UNASSIGNED_SYMBOL)
    and not (0xD800 <= code_point < 0xF8F0 or code_point > 0xF0010)
]
MARKS = [character for character in CHARACTERS if unicodedata.category(character)[0] == "M"]
SPECIAL_CHARACTERS = "aiI\u0130\u0131 -\n\0\x01\xad\u200b\u200c\ufe0f\u034f\u0301\u0307\u0323\u0344"
SPECIAL_CHARACTERS += "\u0345\u0390\u1fb7\u03c2\xdf\xb4\u2260\u0f73\uff9e\uff76\ufdfa\uac01\u1161"
SCRIPT_STARTS = [0x20, 0xA0, 0x370, 0x400, 0x590, 0x600, 0x900, 0xB80, 0xE00, 0xF00, 0x1E80, 0x1F00]
SCRIPT_STARTS += [0x10A0, 0x13A0, 0x2100, 0x3040, 0x4E00, 0xAC00, 0xFB00, 0xFF00, 0x11080, 0x1D400]
ALPHABETS = [
    [character for character in CHARACTERS if start <= ord(character) < start + 128]
    for start in SCRIPT_STARTS
]


def draw_text(rng, length):
    sets = [*[rng.choice(ALPHABETS)] * 5, SPECIAL_CHARACTERS, SPECIAL_CHARACTERS, " ", MARKS]
    return "".join(rng.choice(rng.choice([*sets, CHARACTERS])) for _ in range(length))


def get_words(text):
    return {word.decode() for word in split_words(text)}


def build_query(conditions, k=1000):
    return Query(bytes(8), k, filter=compile_filter(conditions))


@pytest.mark.parametrize(
    ("operand", "text", "is_match"),
    [
        ("izmir", "\u0130zmir", True),
        ("\u0130ZM\u0130R", "\u0130zmir", True),
        ("D\u0130YARBAKIR", "Diyarbak\u0131r", True),
        ("zmir", "\u0130zmir", False),
        ("νη", "πρωτεΐνη", False),
        ("niederschlag", "Nieder\xadschlag", True),
        ("schlag", "Nieder\xadschlag", False),
        ("ice", "sea\u200bice", True),
        ("वर्षा", "वर्ष", False),
        ("वर्षा", "मानसून वर्षा", True),
        ("d\u1eef", "Du\u031b\u0303", True),
        ("vi\u1ec7t", "Vie\u0302\u0323t", True),
        ("ete", "été", False),
        ("eau", "l\xb4eau", True),
        ("山\U00031350村", "山\U00031350村", True),  # A letter of Unicode 15.
        ("山", "山\U00031350村", False),
        ("ice", "ice\U0001fa77", True),  # An emoji of Unicode 15.
        ("\u0264", "\ua7cb", False),  # Unicode 16 adds this upper case.
    ],
)
def test_documented_examples(operand, text, is_match):
    assert (get_words(operand) <= get_words(text)) == is_match


def test_every_character_and_generated_text_equal_the_oracle():
    for start in range(0, len(CHARACTERS), 16):
        text = " ".join(
            f"{other}b{other}\u0323{other}"[: 5 if other < "\u3400" else 2]
            for other in CHARACTERS[start : start + 16]
        )
        assert get_words(text) == list_words(text), ascii(text)
    rng = random.Random(0)
    for _ in range(20_000):
        text = draw_text(rng, rng.randint(0, 12))
        assert get_words(text) == list_words(text), ascii(text)


def test_every_interpreter_folds_every_code_point_alike():
    """A change of this digest needs a new `INDEX_VERSION`, and a new subclass of `TextTest`."""
    code_points = [*range(0xD800), *range(0xE000, sys.maxunicode + 1)]
    text = "".join(f"a\u0323{chr(code_point)}\u0323 " for code_point in code_points)
    assert hashlib.sha256(fold_text(text.encode())).hexdigest()[:16] == "26e15f273ff865c8"


@pytest.mark.skipif(unicodedata.unidata_version != "14.0.0", reason="needs Python 3.11")
def test_unassigned_code_points_are_those_of_unicode_14():
    for run, character_class in list_class_runs():
        is_unassigned = character_class in (UNASSIGNED, UNASSIGNED_SYMBOL)
        assert {unicodedata.category(chr(other)) == "Cn" for other in run} == {is_unassigned}


@pytest.mark.parametrize("has_index", [False, True])
def test_searches_of_generated_text_equal_the_oracle(has_index):
    rng = random.Random(1)
    texts = [draw_text(rng, rng.randint(0, 20)) for _ in range(900)]
    table, words = build_table([{"x": text} for text in texts]), list(map(list_words, texts))
    table.freeze_view()  # Flushes the rows into a segment.
    if has_index:
        build_indexes(table)
    match_count = 0
    for text in texts[:300]:
        convert = rng.choice([str, str.upper, lambda text: unicodedata.normalize("NFC", text)])
        operand = convert(rng.choice([text, text[1:], text[:-1], *text.split()]))
        if not (expected_words := list_words(operand)):
            continue
        query = build_query({"metadata.x": {"words": operand}})
        hits = HITS_DECODER.decode(table.try_search(query, KEY_SPACE, 1 << 40).encoded_hits)
        found = [msgspec.json.decode(hit[2])["metadata"]["x"] for hit in hits]
        expected = [other for other, own in zip(texts, words, strict=True) if expected_words <= own]
        assert sorted(found) == sorted(expected), ascii(operand)
        match_count += bool(found)
    assert match_count > 150
    assert [bool(segment.field_index) for segment in table._segments] == [has_index]


def test_no_text_reaches_the_quadratic_normalization(monkeypatch):
    split_words("a")
    monkeypatch.setattr("topicring.model.words.unicodedata", None)
    count = 1 << 20
    words = split_words("a" + "\u0344" * count + "\u0323" * count)
    assert words == (("a" + "\u0323" * count + "\u0308\u0301" * count).encode(),)


def test_search_in_a_handler_stops_before_it_exceeds_its_work(monkeypatch):
    table, byte_counts = build_table([{"x": "données " * 100, "y": [1]}] * 100), []

    def record_and_fold(data):
        byte_counts.append(len(data))
        return fold_text(data)

    monkeypatch.setattr(filtered_search, "fold_text", record_and_fold)
    alternatives = [{"metadata.x": {"words": f"species{index}"}} for index in range(62)]
    assert table.try_search(build_query({"any_of": alternatives}, 100), KEY_SPACE, 60_000) is None
    assert 0 < sum(byte_counts) <= 4 * 60_000
