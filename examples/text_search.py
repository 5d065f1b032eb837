"""From a catalog's text to comparable vectors, and a search in words. See docs/text-search.md.

Needs `pip install sentence-transformers`. A catalog is a CSV file with `source`, `title` and any
other columns.
"""

import csv
import hashlib
import importlib
import inspect
import io

import click
import numpy as np
from sentence_transformers import SentenceTransformer

from topicring import Client

MODEL = "sentence-transformers/all-MiniLM-L6-v2"
DIMENSIONS = 32
CANDIDATE_COUNT = 200
SPACE_PATH = "space.npz"
SAMPLE_MODULES = ["numpy", "numpy.linalg", "numpy.ma", "numpy.random", "os", "socket", "asyncio"]
SAMPLE_MODULES += ["math", "click", "statistics", "logging", "inspect"]


def embed_texts(model, texts):
    return model.encode(texts, normalize_embeddings=True)


def load_space():
    """Return the topic space's name, and its projection. The name identifies both steps."""
    space = np.load(SPACE_PATH)
    mean, components = space["mean"], space["components"]
    digest = hashlib.sha256(MODEL.encode() + mean.tobytes() + components.tobytes()).hexdigest()
    return f"minilm-{digest[:12]}", lambda embeddings: (embeddings - mean) @ components.T


def read_catalog(file):
    """Return the header and the rows of a binary CSV file, and the embeddings of their titles."""
    reader = csv.reader(io.TextIOWrapper(file, "utf-8-sig", newline=""), strict=True)
    try:
        header, *rows = [row for row in reader if row] or [[]]
    except (csv.Error, UnicodeError) as error:
        raise click.ClickException(f"the catalog is not CSV in UTF-8: {error}") from None
    if "source" not in header or "title" not in header:
        raise click.ClickException(f"expected the columns source and title, got {header}")
    for row_number, row in enumerate(rows, 2):
        if len(row) != len(header):
            raise click.ClickException(
                f"row {row_number}: expected {len(header)} cells, got {len(row)}"
            )
    titles = [row[header.index("title")] for row in rows]
    return header, rows, embed_texts(SentenceTransformer(MODEL), titles)


@click.group()
def main():
    pass


@main.command("sample")
def print_sample():
    """Print a catalog to try: the summaries of some Python functions."""
    writer = csv.writer(click.open_file("-", "w", encoding="utf-8"))
    writer.writerow(["source", "title"])
    for module in SAMPLE_MODULES:
        for name, value in inspect.getmembers(importlib.import_module(module), callable):
            paragraphs = (inspect.getdoc(value) or "").split("\n\n")
            summaries = [" ".join(each.split()) for each in paragraphs if each.endswith(".")]
            if summaries and not name.startswith("_"):
                writer.writerow([f"python:{module}.{name}", summaries[0][:200]])


@main.command("fit")
@click.argument("catalog", type=click.File("rb"))
def fit_space(catalog):
    """Write the principal components of CATALOG to space.npz, and print the space's name."""
    _, _, embeddings = read_catalog(catalog)
    mean = embeddings.mean(axis=0)
    components = np.linalg.svd(embeddings - mean, full_matrices=False).Vh[:DIMENSIONS]
    with click.open_file(SPACE_PATH, "xb") as file:  # An exchange depends on an existing one.
        np.savez(file, mean=mean, components=components)
    click.echo(load_space()[0])


@main.command("name")
def print_name():
    """Print the name of the space in space.npz."""
    click.echo(load_space()[0])


@main.command("embed")
@click.argument("catalog", type=click.File("rb"))
def print_descriptors(catalog):
    """Print every column of CATALOG and a `vector`, which replaces any earlier one."""
    header, rows, embeddings = read_catalog(catalog)
    indices = [index for index, name in enumerate(header) if name != "vector"]
    writer = csv.writer(click.open_file("-", "w", encoding="utf-8"))
    writer.writerow([*(header[index] for index in indices), "vector"])
    for row, vector in zip(rows, load_space()[1](embeddings), strict=True):
        writer.writerow([*(row[index] for index in indices), vector.tolist()])


@main.command("search")
@click.argument("words")
@click.option("--url", envvar="TOPICRING_URL", required=True)
def search_words(words, url):
    """Fetch the nearest descriptors, and rank their titles with the whole model."""
    model, (name, project) = SentenceTransformer(MODEL), load_space()
    embedding = embed_texts(model, words)
    with Client(url, topic_space=name) as client:
        hits = client.query(project(embedding), k=CANDIDATE_COUNT).results
    titles = [str(hit.metadata.get("title", "")) for hit in hits]
    scores = embed_texts(model, titles) @ embedding if hits else np.empty(0)
    for index in np.argsort(-scores)[:10]:
        click.echo(f"{scores[index]:.2f}  {hits[index].source}  {titles[index]!r}")


if __name__ == "__main__":
    main()
