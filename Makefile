PYTHON ?= python3
VENV ?= .venv
BIN := $(VENV)/bin
# A cluster test starts several node processes, so each pytest worker gets about two cores.
TEST_WORKERS ?= $(shell $(PYTHON) -c "import os; \
	cores = len(os.sched_getaffinity(0)) if hasattr(os, 'sched_getaffinity') else os.cpu_count(); \
	print(max(1, cores // 2))")
BUILD_INPUTS := pyproject.toml setup.py $(wildcard src/duotrain/ring/native/* src/duotrain/*/*.c)

.PHONY: install demo test lint

install: $(VENV)/.installed

demo: $(VENV)/.installed
	$(BIN)/duotrain demo

test: $(VENV)/.installed-dev
	$(BIN)/python -m pytest --numprocesses $(TEST_WORKERS) --dist worksteal $(PYTEST_ARGS)

lint: $(VENV)/.installed-dev
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy

$(BIN)/python:
	$(PYTHON) -m venv $(VENV)

# The install is editable, so only a change to BUILD_INPUTS requires another one.
# compileall spares each node process the compilation where PYTHONDONTWRITEBYTECODE is set.
$(VENV)/.installed: $(BUILD_INPUTS) | $(BIN)/python
	$(BIN)/python -m pip install --quiet --disable-pip-version-check --editable .
	$(BIN)/python -m compileall -q src
	@touch $@

$(VENV)/.installed-dev: $(BUILD_INPUTS) | $(BIN)/python
	$(BIN)/python -m pip install --quiet --disable-pip-version-check --editable '.[dev]'
	$(BIN)/python -m compileall -q src
	@touch $@ $(VENV)/.installed
