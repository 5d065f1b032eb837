"""Builds tables with metadata."""

import numpy as np

from topicring.index.field_index import ensure_index
from topicring.index.table import DescriptorTable
from topicring.model.batch import build_batch
from topicring.model.keys import sort_unique_keys
from topicring.model.manifest import Manifest
from topicring.model.stepwise import finish_steps


def build_table(metadata):
    manifest = Manifest(exchange_id="test", dimensions=2)
    vectors = np.random.default_rng(0).random((len(metadata), 2))
    batch = build_batch(manifest, "a", vectors, ["source"] * len(metadata), metadata)
    table = DescriptorTable(manifest)
    table.upsert(batch.take(sort_unique_keys(batch.keys)[0]))
    return table


def search_view(view, query, interval):
    return finish_steps(view.iterate_search(query, interval))


def build_indexes(table, store=None):
    while segment := table.find_unindexed_segment(must_be_large=False):
        ensure_index(segment, store)
