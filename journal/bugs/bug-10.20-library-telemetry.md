# 10.20: the encoder's libraries reported to their vendors

- **Found by** a review of the code, and then an independent tester's script: after one text query a peer stored a device id and looked up onnxruntime's collector.
- **Cause.** Both onnxruntime and huggingface-hub have telemetry on by default. The second also fetched a list of agents, to name one in its `User-Agent`.
- **Fix.** The package sets `ORT_DISABLE_TELEMETRY` and `HF_HUB_DISABLE_TELEMETRY` before it imports either. A program that imported them earlier keeps its own choice.
- **Tests.** `tests/unit/encoder/test_telemetry.py`.
