import contextlib
import hashlib
import json
import sys
import weakref

import msgspec
import numpy as np
import pytest

from tests.support.encoder_models import (
    MODEL,
    ONNX_MODEL,
    get_model_directory,
    link_model,
    require_hub,
)
from topicring.cli.demo_text_data import list_text_rows
from topicring.encoder import encoder as encoders
from topicring.encoder import sentence_model
from topicring.encoder.encoder import create_encoder, load_encoder
from topicring.encoder.errors import EncoderError
from topicring.encoder.model_files import pin_model
from topicring.files.formats import ignore_progress
from topicring.files.rows import Row
from topicring.files.text_vectors import TextVectors
from topicring.model.encoder import format_topic_space

TEXTS = [row.description for row in list_text_rows()[::30]] + ["海氷 🧊", "a", "\0\u200b"]


@pytest.fixture(autouse=True)
def forget_loaded_encoders(monkeypatch):
    monkeypatch.setattr(encoders, "_loaded", {})


@pytest.fixture(scope="module")
def encoder():
    return create_encoder(get_model_directory())


def replace_file(path, content):
    path.unlink()
    path.write_text(content)


def test_graph_built_from_weights_equals_the_published_export(encoder):
    expected = create_encoder(get_model_directory(ONNX_MODEL)).embed_texts(TEXTS)
    assert expected.shape == (len(TEXTS), 384)
    np.testing.assert_allclose(encoder.embed_texts(TEXTS), expected, atol=1e-5)


def test_text_has_the_same_vector_alone_and_in_a_batch(encoder):
    single = [encoder.embed_text(text) for text in TEXTS]
    np.testing.assert_allclose(encoder.embed_texts(TEXTS), single, atol=1e-6)


def test_text_is_cut_after_the_models_256_tokens(encoder):
    def embed_after(word_count):
        return encoder.embed_texts(["ice " * word_count + end for end in ("fish", "star" * 10**6)])

    assert np.array_equal(*embed_after(254))
    assert not np.array_equal(*embed_after(253))


def test_raised_token_limit_applies_to_a_new_exchange_but_not_to_an_existing_one(tmp_path):
    replace_file(link_model(tmp_path) / "sentence_bert_config.json", '{"max_seq_length": 384}')
    replace_file(tmp_path / "tokenizer_config.json", config := '{"model_max_length": 256}')
    texts = ["ice " * 300 + end for end in ("fish", "star")]
    spec = create_encoder(tmp_path).spec
    assert not np.array_equal(*load_encoder(spec).embed_texts(texts))
    files = spec.files | {"tokenizer_config.json": hashlib.sha256(config.encode()).hexdigest()}
    earlier_spec = msgspec.structs.replace(spec, files=files)  # As release 0.6.0 pins it.
    assert np.array_equal(*load_encoder(earlier_spec).embed_texts(texts))


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("config_sentence_transformers.json", '{"prompts": {"query": "Search for: "}}'),
        ("README.md", 'Start each text with "query: " or "passage: ".'),
        ("README.md", "Use `search_query: ice` and `search_document: Sea ice`."),
    ],
)
def test_model_that_needs_a_prompt_is_refused_only_for_a_new_exchange(tmp_path, name, content):
    prompt_config = link_model(tmp_path) / "config_sentence_transformers.json"
    prompt_config.write_text('{"prompts": {"query": "", "document": ""}}')
    spec = create_encoder(tmp_path).spec
    (tmp_path / name).write_text(content)
    with pytest.raises(EncoderError, match=f"needs a prompt.*{name}"):
        create_encoder(tmp_path)
    assert load_encoder(spec).dimensions == 384


def test_model_that_has_lost_its_pooling_is_refused(tmp_path):
    (link_model(tmp_path) / "1_Pooling/config.json").unlink()
    with pytest.raises(EncoderError, match="lacks 1_Pooling"):
        create_encoder(tmp_path)


def test_file_of_weights_is_freed_before_the_session_copies_them(monkeypatch):
    def create_session(*arguments):
        assert "model.safetensors" not in files
        return session_type(*arguments)

    _, files = pin_model(str(get_model_directory()))
    session_type = sentence_model.onnxruntime.InferenceSession
    monkeypatch.setattr(sentence_model.onnxruntime, "InferenceSession", create_session)
    assert sentence_model.SentenceModel(files).width == 384


def test_model_is_unloaded_after_the_rows_of_a_file_are_embedded(encoder):
    row = Row(1, None, "lab", "ice", b"", b"{}", text="Sea ice", text_digest="0")
    with contextlib.closing(TextVectors(encoder.spec)) as vectors:
        batches = vectors.embed_rows(iter([row]), 1, ignore_progress)
        next(batches)
        model = weakref.ref(load_encoder(encoder.spec))
        assert list(batches) == []
    assert model() is None


def test_name_of_a_special_token_is_text(encoder):
    assert np.array_equal(*encoder.embed_texts(["ice [SEP] fish", "ice [ sep ] fish"]))


def test_projection_keeps_the_leading_components_and_renames_the_space(encoder):
    embeddings = encoder.embed_texts(TEXTS)
    short = encoder.fit_projection(embeddings, 8)
    vectors = load_encoder(short.spec).embed_texts(TEXTS)
    singular_values = np.linalg.svd(embeddings - embeddings.mean(axis=0), compute_uv=False)
    np.testing.assert_allclose(np.linalg.norm(vectors, axis=0), singular_values[:8], rtol=1e-4)
    assert format_topic_space(short.spec) != format_topic_space(encoder.spec)


@pytest.mark.parametrize("name", ["tokenizer.json", "model.safetensors", "1_Pooling/config.json"])
def test_altered_or_missing_file_is_refused_by_name(tmp_path, monkeypatch, name):
    spec = create_encoder(link_model(tmp_path)).spec
    replace_file(tmp_path / name, "{}")
    with pytest.raises(EncoderError, match=f"{name} of the encoder .* pins"):
        load_encoder(spec)
    (tmp_path / name).unlink()
    with pytest.raises(EncoderError, match=f"cannot read .*{name}"):
        load_encoder(spec)
    monkeypatch.setenv("TOPICRING_ENCODER_DIR", str(get_model_directory()))
    assert load_encoder(spec).dimensions == 384


@pytest.mark.parametrize(
    ("name", "content", "message"),
    [
        ("modules.json", [{"type": "sentence_transformers.models.Dense"}], "Dense"),
        ("1_Pooling/config.json", {"pooling_mode_max_tokens": True}, "must be mean or cls"),
        ("config.json", {"model_type": "mpnet"}, "export it to ONNX"),
        ("model.safetensors", "damaged", "cannot load the encoder"),
    ],
)
def test_unsupported_model_is_refused(tmp_path, name, content, message):
    replace_file(link_model(tmp_path) / name, json.dumps(content))
    with pytest.raises(EncoderError, match=message):
        create_encoder(tmp_path)


def test_pooling_follows_the_models_configuration(tmp_path, encoder):
    replace_file(link_model(tmp_path) / "1_Pooling/config.json", '{"pooling_mode_cls_token": true}')
    assert 0.2 < create_encoder(tmp_path).embed_text(TEXTS[0]) @ encoder.embed_text(TEXTS[0]) < 0.9


def test_directory_without_a_model_names_the_missing_files(tmp_path):
    with pytest.raises(EncoderError, match=r"lacks config\.json; tokenizer\.json; onnx/model"):
        create_encoder(tmp_path)


def test_missing_extra_names_the_remedy(encoder, monkeypatch):
    monkeypatch.setitem(sys.modules, "onnxruntime", None)
    monkeypatch.delitem(sys.modules, "topicring.encoder.sentence_model")
    with pytest.raises(EncoderError, match=r"pip install 'topicring\[text\]'"):
        load_encoder(encoder.spec)


def test_named_model_is_pinned_to_a_commit(encoder):
    require_hub()
    spec = create_encoder(MODEL).spec
    assert (spec.model, len(spec.revision)) == (MODEL, 40)
    vector = load_encoder(spec).embed_text(TEXTS[0])
    np.testing.assert_allclose(vector, encoder.embed_text(TEXTS[0]), atol=1e-5)
