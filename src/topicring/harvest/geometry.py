"""The bounding box of a dataset's geometries, in degrees of WGS 84."""

import json
import re
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

_NUMBER_PATTERN = re.compile(r"[-+]?(?:\d+\.?\d*|\.\d+)(?:[eE][-+]?\d+)?", re.ASCII)
_WKT_PATTERN = re.compile(
    r"(?:<([^>]*)>\s*)?(?:MULTI|GEOMETRYCOLLECTION|POINT|LINESTRING|POLYGON)[A-Z ]*(\(.*\))",
    re.IGNORECASE | re.DOTALL,
)
_GML_CORNER_PATTERN = re.compile(r"<(?:\w+:)?(?:lower|upper)Corner>([^<]*)")
_GML_SYSTEM_PATTERN = re.compile(r"""srsName=["']([^"']*)""")
# Coordinates, JSON, XML or WKT, unlike the name or the IRI of a place.
_GEOMETRY_PATTERN = re.compile(
    r"\s*+([{<]|[-+.\d]+[\s,]+[-+.\d]|(SRID=\d+;)?[A-Z ]{5,}\([\s(]*[-+.\d])"
)


class Box(NamedTuple):
    """`west` exceeds `east` if the box crosses the antimeridian."""

    west: float
    south: float
    east: float
    north: float


def compute_bounding_box(
    geometries: Iterable[object], omitted_geometries: list[object]
) -> dict[str, float] | None:
    """Each geometry is a `Box`, GeoJSON, WKT, a GML envelope, "west,south,east,north", or
    "latitude,longitude".

    A place name is ignored. Any other value, such as a geometry in metres, is appended to
    `omitted_geometries`.
    """
    boxes = []
    for geometry in geometries:
        try:
            box = _parse_geometry(geometry)
            if not (-90 <= box.south <= box.north <= 90 and abs(box.west) <= 180 >= abs(box.east)):
                raise ValueError("the coordinates are not in degrees")
            boxes.append(box)
        except (ValueError, TypeError, LookupError, OverflowError, RecursionError):
            if not isinstance(geometry, str) or _GEOMETRY_PATTERN.match(geometry):
                omitted_geometries.append(geometry)
    if not boxes:
        return None
    wests, souths, easts, norths = zip(*boxes, strict=True)
    if len({box.west > box.east for box in boxes}) > 1:
        wests, easts = (-180.0,), (180.0,)
    return Box(min(wests), min(souths), max(easts), max(norths))._asdict()


def parse_schema_shape(text: str, is_box: bool) -> Box | list[str]:
    """Parse the points of a schema.org shape, each of which has its latitude first.

    For invalid points, return a value that `compute_bounding_box` omits.
    """
    try:
        numbers = list(map(float, text.replace(",", " ").split()))
        if is_box:
            south, west, north, east = numbers
            return Box(west, south, east, north)
        return _enclose_points(zip(numbers[1::2], numbers[::2], strict=True))
    except ValueError:
        return [text]


def _parse_geometry(geometry: Any) -> Box:
    if isinstance(geometry, Box):
        return geometry
    if not isinstance(geometry, str):
        return _parse_geojson(geometry)
    if (text := geometry.strip()).startswith("{"):
        return _parse_geojson(json.loads(text))
    if match := _WKT_PATTERN.fullmatch(text):
        points = (_NUMBER_PATTERN.findall(point) for point in match[2].split(","))
        return _order_axes(_enclose_points(points), match[1])
    if corners := _GML_CORNER_PATTERN.findall(text):
        system = _GML_SYSTEM_PATTERN.search(text)
        return _order_axes(Box(*map(float, " ".join(corners).split())), system and system[1])
    numbers = list(map(float, text.split(",")))
    return Box(*numbers[::-1] * 2) if len(numbers) == 2 else Box(*numbers)


def _parse_geojson(geometry: Any) -> Box:
    if "bbox" in geometry:
        corners = list(map(float, geometry["bbox"]))
        return Box(*corners[:2], *corners[len(corners) // 2 :][:2])
    return _enclose_points(_list_positions(geometry))


def _list_positions(value: Any) -> Iterator[Any]:
    if isinstance(value, dict):
        for key in value.keys() & {"coordinates", "geometry", "geometries", "features"}:
            yield from _list_positions(value[key])
    elif isinstance(value[0], list | dict):
        for item in value:
            yield from _list_positions(item)
    elif isinstance(value, list):
        yield value


def _enclose_points(points: Iterable[Any]) -> Box:
    xs, ys = zip(*((float(point[0]), float(point[1])) for point in points), strict=True)
    return Box(min(xs), min(ys), max(xs), max(ys))


def _order_axes(box: Box, system: str | None) -> Box:
    """EPSG's geographic systems WGS 84 and ETRS89 have the latitude first."""
    if not system or system.endswith("CRS84"):
        return box
    if system.endswith(("4326", "4258")):
        return Box(box.south, box.west, box.north, box.east)
    raise ValueError(f"unsupported coordinate reference system {system}")
