PYTHON ?= python3
BIN := .venv/bin
INSTALLED := .venv/.installed
# An integration test starts up to 20 peers, so each pytest worker gets 4 cores.
JOBS ?= $(shell $(PYTHON) -c 'import os; print(max(2, len(os.sched_getaffinity(0)) // 4))')

.PHONY: install releases demo test lint lock

# Compiles the kernels once, so that the demo, the pytest workers and their peers load the cache.
install: $(INSTALLED)
	$(BIN)/python -c "from topicring.model.manifest import Manifest; \
		from topicring.server.preparation import prepare_process; \
		prepare_process(Manifest(exchange_id='build'))"

$(INSTALLED): pyproject.toml requirements.lock
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --requirement requirements.lock
	$(BIN)/pip install --quiet --no-deps --editable .
	touch $@

# The upgrade tests run earlier releases, and skip without them.
releases: $(INSTALLED)
	$(BIN)/python -m tests.support.releases

demo: $(INSTALLED)
	$(BIN)/topicring demo

lint: $(INSTALLED)
	$(BIN)/ruff check
	$(BIN)/ruff format --check
	$(BIN)/mypy
	$(BIN)/lint-imports

test: lint install
	$(BIN)/pytest --numprocesses $(JOBS) --dist loadfile

# Needs uv.
lock:
	uv pip compile pyproject.toml --extra dev --extra harvest --universal --python-version 3.11 \
		--no-header --no-annotate --quiet --output-file requirements.lock
