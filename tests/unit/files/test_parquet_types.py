"""Every Parquet type is published as the value that it stands for, or refused by name."""

import datetime
import io
import json
import uuid
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.support.file_readers import encode_parquet, read_rows
from topicring.files.formats import InvalidFileError

NOON = datetime.datetime(2020, 1, 2, 12)
NOON_TEXT = "2020-01-02T12:00:00"
STRING_MAP = pa.map_(pa.string(), pa.string())


def encode_as_fastparquet(table, **write_options):
    stream = io.BytesIO()
    pq.write_table(table, stream, **write_options)
    writer = pq.read_metadata(stream).created_by.encode()
    return stream.getvalue().replace(writer, b"fastparquet-python".ljust(len(writer)))


def read_field(array, **write_options):
    table = pa.table({"source": ["a", "b"], "vector": [[1, 2]] * 2, "field": array})
    stream = io.BytesIO()
    pq.write_table(table, stream, **write_options)
    rows = read_rows(stream.getvalue(), "parquet", metadata_columns=("field",))
    assert rows[0][2] == {}
    return rows[1][2]["field"]


@pytest.mark.parametrize(
    ("data_type", "value", "expected"),
    [
        *((pa.timestamp(unit), NOON, NOON_TEXT) for unit in ("s", "ms", "us", "ns")),
        *((pa.timestamp(unit, "UTC"), NOON, f"{NOON_TEXT}Z") for unit in ("us", "ns")),
        (pa.timestamp("ns", "+01:00"), 1_000_000_001, "1970-01-01T01:00:01.000000001+01:00"),
        (pa.timestamp("ns"), -1, "1969-12-31T23:59:59.999999999"),
        (pa.date32(), NOON.date(), "2020-01-02"),
        (pa.time64("ns"), 1_500, "00:00:00.000001500"),
        (pa.time32("ms"), NOON.time(), "12:00:00"),
        (pa.duration("ns"), 90 * 10**9, "PT90S"),
        (pa.float16(), np.float16(0.1), 0.1),
        (pa.float32(), 0.1, 0.1),
        (pa.float64(), 0.1, 0.1),
        (pa.uint64(), 2**64 - 1, 2**64 - 1),
        (pa.bool_(), False, False),
        (pa.decimal128(12, 8), Decimal("1e-8"), "0.00000001"),
        (pa.binary(), "é".encode(), "é"),
        (pa.large_string(), "é", "é"),
        (pa.dictionary(pa.int8(), pa.string()), "CC0", "CC0"),
        (pa.uuid(), uuid.UUID(int=1).bytes, "00000000-0000-0000-0000-000000000001"),
        (pa.list_(pa.timestamp("ns")), [NOON, None], [NOON_TEXT, None]),
        (pa.large_list(pa.float32()), [0.1], [0.1]),
        (pa.list_(STRING_MAP), [[("a", "b")], [("c", "d")]], [{"a": "b"}, {"c": "d"}]),
        (pa.map_(pa.int8(), pa.binary()), [(1, b"x")], {"1": "x"}),
        (pa.struct({"a": pa.float32(), "b": pa.string()}), {"a": 0.1}, {"a": 0.1}),
    ],
    ids=lambda value: str(value)[:30],
)
def test_metadata_type(data_type, value, expected):
    assert json.dumps(read_field(pa.array([None, value], data_type))) == json.dumps(expected)


@pytest.mark.parametrize("store_schema", [False, True])
@pytest.mark.parametrize("value", [NOON, datetime.datetime(9999, 12, 31)])
def test_int96_timestamp(value, store_schema):
    options = {"use_deprecated_int96_timestamps": True, "store_schema": store_schema}
    assert read_field(pa.array([None, value]), **options) == value.isoformat()


@pytest.mark.parametrize(
    "array",
    [
        pa.array([None, b"\xff"]),
        pa.array([None, float("inf")]),
        pa.array([None, 1], pa.duration("ns")),
        pa.array([None, 2**62], pa.timestamp("us")),
        pa.array([None, 86_400 * 10**6], pa.time64("us")),
        pa.array([None, -1], pa.time64("ns")),
        pa.array([None, [("a", "b"), ("a", "c")]], STRING_MAP),
        pa.ExtensionArray.from_storage(
            pa.opaque(pa.int64(), "period", "test"), pa.array([None, 1])
        ),
    ],
    ids=lambda array: str(array.type)[:30],
)
def test_value_without_text_is_refused_only_if_published(array):
    with pytest.raises(InvalidFileError, match="column 'field' of type"):
        read_field(array)
    content = encode_parquet(source=["a", "b"], vector=[[1, 2]] * 2, id=array, publisher=array)
    assert len(read_rows(content, "parquet")) == 2


@pytest.mark.parametrize(
    ("hours", "expected"), [(2, "PT7200S"), (36, "P1DT43200S"), (-1, "-PT3600S")]
)
def test_duration_that_fastparquet_stores_as_a_time(hours, expected):
    times = pa.array([hours * 3600 * 10**6], pa.time64("us"))
    columns = [
        {"name": "span", "numpy_type": "timedelta64[ns]"},
        {"name": "time", "numpy_type": "object"},
    ]
    table = pa.table(
        {"source": ["a"], "vector": [[1, 2]], "span": times, "time": [NOON.time()]},
        metadata={"pandas": json.dumps({"columns": columns})},
    )
    stream = io.BytesIO()
    pq.write_table(table, stream)
    [row] = read_rows(stream.getvalue(), "parquet", metadata_columns=("span", "time"))
    assert row[2] == {"span": expected, "time": "12:00:00"}


@pytest.mark.parametrize("numpy_type", ["timedelta64[ns]", "int8"], ids=["plain", "categorical"])
def test_fastparquet_duration_column_with_nat(numpy_type):
    times = pa.array([-(2**63), 7200 * 10**6], pa.time64("us"))
    table = pa.table(
        {"source": ["a", "b"], "vector": [[1, 2]] * 2, "span": times},
        metadata={"pandas": json.dumps({"columns": [{"name": "span", "numpy_type": numpy_type}]})},
    )
    rows = read_rows(encode_as_fastparquet(table), "parquet", metadata_columns=("span",))
    assert [row[2] for row in rows] == [{}, {"span": "PT7200S"}]


@pytest.mark.parametrize("count", [2**63 - 1, -(2**63) + 1, -(2**63)])
@pytest.mark.parametrize(
    "data_type",
    [*map(pa.timestamp, ("ms", "us", "ns")), pa.timestamp("ns", "UTC"), pa.duration("us")],
    ids=str,
)
def test_value_at_limit_of_its_type_is_refused(data_type, count):
    """Bug 8.138: DuckDB stores an infinite TIMESTAMP_NS as the last instant, in 2262."""
    for array in (
        pa.array([None, count], data_type),
        pa.array([None, [count]], pa.list_(data_type)),
    ):
        with pytest.raises(InvalidFileError, match=r"column 'field' .* limit of its type"):
            read_field(array)


def test_timestamp_next_to_limit_is_published():
    array = pa.array([None, 2**63 - 2], pa.timestamp("ns"))
    assert read_field(array) == "2262-04-11T23:47:16.854775806"


@pytest.mark.parametrize(
    ("unit", "nat_count", "is_int96"),
    [("ns", -(2**63), False), ("us", -(2**63), False), ("us", -(2**63) // 1000, True)],
)
def test_fastparquet_timestamp_column_with_nat_is_refused(unit, nat_count, is_int96):
    times = pa.array([nat_count, 0], pa.timestamp(unit))
    table = pa.table({"source": ["a", "b"], "vector": [[1, 2]] * 2, "time": times})
    content = encode_as_fastparquet(table, use_deprecated_int96_timestamps=is_int96)
    with pytest.raises(InvalidFileError, match=r"column 'time' .* limit of its type"):
        read_rows(content, "parquet", metadata_columns=("time",))
    assert len(read_rows(content, "parquet")) == 2


def test_wrong_number_of_writer_is_published_as_stored():
    """fastparquet stores 2 hours of timedelta64[s] as a count that it cannot read back."""
    table = pa.table({"source": ["a"], "vector": [[1, 2]], "span": pa.array([7], pa.time64("us"))})
    [row] = read_rows(encode_as_fastparquet(table), "parquet", metadata_columns=("span",))
    assert row[2] == {"span": "PT0.000007S"}


@pytest.mark.parametrize("writer", [b"DuckDB", b"parquet-cpp"])
@pytest.mark.parametrize("value", [datetime.time(10), {"a": [datetime.time(10)]}])
def test_time_flagged_as_utc_is_refused_only_if_published(value, writer):
    """Bug 8.209: the time was published without its zone."""

    def encode_times(is_utc):
        stream = io.BytesIO()
        table = pa.table({"source": ["s"], "vector": [[1, 2]], "t": [value]})
        pq.write_table(table, stream, store_schema=False, write_time_adjusted_to_utc=is_utc)
        return stream.getvalue().replace(b"parquet-cpp", writer.ljust(len("parquet-cpp")))

    with pytest.raises(InvalidFileError, match=r"column 't' .* flagged as UTC"):
        read_rows(encode_times(is_utc=True), "parquet", metadata_columns=("t",))
    assert len(read_rows(encode_times(is_utc=True), "parquet")) == 1
    [row] = read_rows(encode_times(is_utc=False), "parquet", metadata_columns=("t",))
    assert "10:00:00" in str(row[2])


def test_struct_with_a_repeated_field_name_is_refused():
    with pytest.raises(InvalidFileError, match=r"column 'field' .* duplicate"):
        read_field(pa.StructArray.from_arrays([[1, 2], [3, 4]], ["x", "x"]))


@pytest.mark.parametrize("member", [{"value": b"\x0c*"}, {"typed_value": 42}])
def test_variant_is_refused(member):
    with pytest.raises(InvalidFileError, match=r"column 'field' .* VARIANT"):
        read_field(pa.array([None, {"metadata": b"\x01\0\0", **member}]))
    fields = {"metadata": "a", "value": "b"}
    assert read_field(pa.array([None, fields])) == fields


@pytest.mark.parametrize("is_nested", [False, True])
def test_interval_is_refused_only_if_published(is_nested):
    array = pa.array([np.uint32([0, 3, 0]).tobytes()], pa.binary(12))
    name = "outer" if is_nested else "span"
    column = pa.StructArray.from_arrays([array], ["span"]) if is_nested else array
    stream = io.BytesIO()
    table = pa.table({"source": ["a"], "vector": [[1, 2]], name: column})
    pq.write_table(table, stream, store_schema=False)
    # pyarrow cannot write the type, so add converted_type INTERVAL to the footer's schema element.
    content = stream.getvalue().replace(b"\x18\x04span\x00", b"\x18\x04span\x25\x2a\x00")
    footer_size = int.from_bytes(content[-8:-4], "little") + 2
    content = content[:-8] + footer_size.to_bytes(4, "little") + content[-4:]
    with pytest.raises(InvalidFileError, match=f"column '{name}' .* INTERVAL"):
        read_rows(content, "parquet", metadata_columns=(name,))
    assert len(read_rows(content, "parquet")) == 1


HALVES = np.float16([0.1, -2])


@pytest.mark.parametrize(
    "columns",
    [
        {"v0": HALVES[:1], "v1": HALVES[1:]},
        {"vector": pa.array([HALVES])},
        {"vector": pa.FixedSizeListArray.from_arrays(HALVES, 2)},
        {"vector": pa.FixedShapeTensorArray.from_numpy_ndarray(HALVES.reshape(1, 2))},
    ],
)
def test_float16_vector_is_exact(columns):
    rows = read_rows(encode_parquet(source=[b"a"], **columns), "parquet")
    assert rows == [("a", HALVES.astype(np.float32).tobytes(), {})]


def test_nested_values_stay_with_their_rows_across_batches(monkeypatch):
    monkeypatch.setattr("topicring.files.parquet.BATCH_ROW_COUNT", 2)
    expected = [{f"k{key}": str(row) for key in range(row % 3)} for row in range(7)]
    metadata = pa.array([list(fields.items()) or None for fields in expected], STRING_MAP)
    content = encode_parquet(source=list("abcdefg"), vector=[[1, 2]] * 7, metadata=metadata)
    assert [row[2] for row in read_rows(content, "parquet")] == expected
