"""The text encoder of an exchange. Only the modules that need the extra `text` import it."""

import os

# onnxruntime and huggingface-hub report to their vendors by default. Each reads its variable while
# it is imported, and only this package imports them.
os.environ.setdefault("ORT_DISABLE_TELEMETRY", "1")
os.environ.setdefault("HF_HUB_DISABLE_TELEMETRY", "1")
