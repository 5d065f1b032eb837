# One topicring peer. Build in the repository's root; docs/operator.md describes its use:
#   docker build --file deploy/Dockerfile --tag topicring .

FROM python:3.11-slim

ENV PATH=/opt/topicring/bin:$PATH NUMBA_CACHE_DIR=/var/cache/topicring
# The user has no home, in which to store a text model.
ENV HF_HOME=/var/cache/topicring/huggingface

COPY pyproject.toml requirements.lock README.md LICENSE /build/
COPY src /build/src
RUN python3 -m venv /opt/topicring \
    && pip install --no-cache-dir --constraint /build/requirements.lock '/build[text]' \
    && useradd --uid 7400 --user-group --no-create-home topicring \
    && install -d -m 700 -o topicring -g topicring /var/lib/topicring /var/cache/topicring

USER 7400:7400
# Compiles the kernels for this CPU model. On another, the first start compiles them again.
RUN python -c "from topicring.model.manifest import Manifest; \
from topicring.server.preparation import prepare_process; \
prepare_process(Manifest(exchange_id='build'))"

VOLUME /var/lib/topicring
EXPOSE 7400 7401
# Without it, Docker takes any signal of `docker kill` for a stop, and ends the restarts.
STOPSIGNAL SIGTERM
ENTRYPOINT ["topicring"]
CMD ["--help"]
