# The text encoder

**Problem.** No analyst could type words: the page, the commands and the clients took only vectors. A recipe outside the product needed
torch, and kept 32 dimensions, whose exact top 20 held 34% of the model's own.

Times are CPU on one core of a busy 32-core Xeon, with all-MiniLM-L6-v2 and 2,200 package summaries. They are single runs unless a range is given.

## Running the model

Many models, and some mirrors of all-MiniLM-L6-v2, have only safetensors weights. So the product uses a published ONNX export if there is
one, and otherwise builds a BERT graph from the weights, with onnxruntime's fused operators.

| Graph | Text in a batch | Text alone | Load | Longest hold of the GIL while loading |
|---|--:|--:|--:|--:|
| The published export | 6.9 ms | 10.4 ms | 0.9 s | 73 ms |
| Built with the package onnx, weights inside | 4.9 ms | 6.8 ms | 2.2 s | 875 ms |
| The same, weights passed beside the graph | 4.6 ms | 8.1 ms | 1.4 to 2.1 s | 580 to 1,010 ms |
| **Built by a writer of 90 lines** | 5.3 ms | 8.3 ms | **0.7 s** | **66 ms** |

The built graph differs from the export by at most 2.2e-7 in any coordinate.

**Wrong guess:** that serializing 90 MB of weights held the GIL. Passing them beside the graph halved the peak memory (697 to 380 MiB), but the stall
was the import of onnx's extension, which registers its schemas. A stall of a second costs a peer its lease, so the package went.

Not tried: a child process, which would remove the last 66 ms at the cost of supervising it; and int8 weights, which give other vectors than the model's.

Texts of equal token count share a batch, so nothing is padded. All 2,217 vectors were then bit for bit the same alone and in a batch, on one machine.
Each batch runs on one thread, and a publisher runs one batch on each core.

## Where the text's digest lives

An id is computed from the vector, and embeddings differ in their last bits between machines. Without a digest, each `sync` from another machine would replace every row.

| Option | Result |
|---|---|
| In the id, in place of the vector's hash | One key could have two vectors. Reads rely on a key determining its vector, to tell which pending writes can change an answer. |
| Round the embedding | Some of 384 coordinates always lie near a rounding boundary. |
| A field of its own, beside the metadata | The cleanest answers. But the payload, filters, three export formats, `restore` and the row digests would all need to know it. |
| **The metadata field `_text_digest`** | All of those carry it unchanged. It takes 50 bytes, and shows in answers; the page hides it. |

The published vectors come from a listing of the publisher, or for up to 20 rows from lookups by source, and wait in a temporary SQLite file.
That listing is apart from the one that `sync` compares with, and has every vector. It is the cost to cut next.

## The first query

Loading takes about a second, or minutes with a download, and a read's default timeout is 2 s. A request without `timeout_ms` therefore waits for the
load, up to 60 s. One with a timeout gets `unavailable`, which the clients retry.
