"""The encoder's libraries make only the connections that docs/security.md lists."""

import http.server
import os
import subprocess
import sys
import threading

from tests.support.encoder_models import get_model_directory

# The libraries also turn their telemetry off when they detect continuous integration.
INHERITED_VARIABLES = "PATH", "PYTHONPATH", "LD_LIBRARY_PATH", "NUMBA_CACHE_DIR"


def run_encoder(home_directory, statement, **variables):
    environment = {name: os.environ[name] for name in INHERITED_VARIABLES if name in os.environ}
    environment |= {"HOME": str(home_directory), **variables}
    code = f"from topicring.encoder.encoder import create_encoder; {statement}"
    command = [sys.executable, "-c", code]
    return subprocess.run(command, env=environment, capture_output=True, text=True, check=False)


def test_local_model_stores_no_device_id_and_no_events(tmp_path):
    statement = f"create_encoder({str(get_model_directory())!r}).embed_text('ice')"
    result = run_encoder(tmp_path, statement)
    assert result.returncode == 0, result.stderr
    assert [path for path in tmp_path.rglob("*") if path.is_file()] == []


def test_hub_is_asked_only_for_the_model(tmp_path):
    paths = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            paths.append(self.path)
            self.send_error(404)

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        endpoint = f"http://127.0.0.1:{server.server_port}"
        result = run_encoder(tmp_path, "create_encoder('lab/model')", HF_ENDPOINT=endpoint)
        server.shutdown()
    assert "cannot be downloaded" in result.stderr
    assert paths == ["/api/models/lab/model"]
