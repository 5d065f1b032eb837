"""The demo's catalog: synthetic data sources, clustered around topics on labelled axes."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

AXIS_LABELS = (
    *("ocean", "ice", "atmosphere", "climate", "geology", "ecology", "agriculture", "freshwater"),
    *("health", "genomics", "economy", "energy", "transport", "population", "astronomy", "imagery"),
)

# Each topic's three strongest axes, with the weights in _AXIS_WEIGHTS.
_TOPICS = {
    "Sea ice extent": ("ice", "ocean", "imagery"),
    "Sea ice thickness": ("ice", "ocean", "climate"),
    "Glacier mass balance": ("ice", "climate", "freshwater"),
    "Sea surface temperature": ("ocean", "climate", "imagery"),
    "Fish stock survey": ("ecology", "ocean", "economy"),
    "Urban air quality": ("atmosphere", "health", "transport"),
    "Greenhouse gas inventory": ("climate", "atmosphere", "energy"),
    "Earthquake catalog": ("geology", "population", "ocean"),
    "River discharge": ("freshwater", "climate", "agriculture"),
    "Crop yields": ("agriculture", "economy", "climate"),
    "Forest cover": ("imagery", "ecology", "climate"),
    "Pathogen genomes": ("genomics", "health", "population"),
    "Hospital admissions": ("health", "population", "economy"),
    "Household income": ("economy", "population", "health"),
    "Wind farm output": ("energy", "atmosphere", "economy"),
    "Ship traffic": ("transport", "ocean", "economy"),
    "Census microdata": ("population", "economy", "transport"),
    "Night sky survey": ("astronomy", "imagery", "atmosphere"),
}
_DESCRIPTOR_COUNT = 30_000
_SAMPLE_ROW_COUNT = 2000
_QUERY_WEIGHTS = {"ice": 0.9, "ocean": 0.7, "climate": 0.2, "imagery": 0.2}
_AXIS_WEIGHTS = (0.9, 0.7, 0.3)
_BACKGROUND_WEIGHT = 0.1
_STANDARD_DEVIATION = 0.06
_REGIONS = ("Alaska", "Canada", "Finland", "Greenland", "Iceland", "Norway", "Svalbard", "Sweden")


@dataclass(frozen=True)
class Catalog:
    vectors: NDArray[np.float32]
    sources: list[str]
    metadata: list[dict[str, str]]


@dataclass(frozen=True, kw_only=True)
class Scenario:
    """An exchange, its catalog, and a query by either `vector` or `text`."""

    cluster_options: dict[str, object]
    metric: str
    topic_space: str
    catalog: Catalog
    topic_name: str
    vector: list[float] | None = None
    text: str | None = None


def create_vector_scenario() -> Scenario:
    return Scenario(
        cluster_options={
            "topic_space": "demo",
            "requires_topic_space": False,  # Its vectors are typed by hand, and have no model.
            "axis_labels": AXIS_LABELS,
            "sample": generate_catalog(_SAMPLE_ROW_COUNT).vectors,
        },
        metric="l2",
        topic_space="demo",
        catalog=generate_catalog(_DESCRIPTOR_COUNT),
        topic_name=", ".join(f"{label} {weight}" for label, weight in _QUERY_WEIGHTS.items()),
        vector=build_topic_vector(_QUERY_WEIGHTS),
    )


def build_topic_vector(weights: dict[str, float]) -> list[float]:
    return [weights.get(label, _BACKGROUND_WEIGHT) for label in AXIS_LABELS]


def generate_catalog(descriptor_count: int) -> Catalog:
    rng = np.random.default_rng()
    topic_names = list(_TOPICS)
    centers = np.array(
        [
            build_topic_vector(dict(zip(axes, _AXIS_WEIGHTS, strict=True)))
            for axes in _TOPICS.values()
        ]
    )
    topic_indices = rng.integers(len(topic_names), size=descriptor_count)
    regions = rng.choice(_REGIONS, descriptor_count)
    years = rng.integers(1980, 2026, descriptor_count)
    titles, sources = [], []
    for row, topic_index in enumerate(topic_indices):
        topic = topic_names[topic_index]
        titles.append(f"{topic}, {regions[row]}, {years[row]}")
        sources.append(f"https://data.example/sets/{row}")
    vectors = rng.normal(centers[topic_indices], _STANDARD_DEVIATION).astype(np.float32)
    return Catalog(vectors, sources, [{"title": title} for title in titles])
