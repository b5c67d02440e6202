PYTHON ?= python3
BIN := .venv/bin

.PHONY: setup demo test lint lock clean

setup: .venv/installed
	@scripts/install-etcd $(BIN)

.venv/installed: requirements.lock pyproject.toml
	@$(PYTHON) -m venv .venv || { echo "Lowmere needs Python 3.11 or later with venv: apt-get install python3-venv"; exit 1; }
	$(BIN)/pip install --quiet --disable-pip-version-check uv
	$(BIN)/uv pip install --quiet --python $(BIN)/python --require-hashes -r requirements.lock
	$(BIN)/uv pip install --quiet --python $(BIN)/python --no-deps -e .
	@touch $@

# The fleet's own faults file kills the feeder's owner in round 4, in the middle of its check.
demo: setup
	$(BIN)/lowmere fleet out/demo-fleet --sites 60 --days 9 --force
	$(BIN)/lowmere simulate out/demo-fleet --faults out/demo-fleet/faults.json --rounds 24 --out out/demo-run

lint: setup
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

test: lint
	$(BIN)/pytest -q -n auto --maxprocesses 8 -m "not cluster"
	$(BIN)/pytest -q -n $$(( ($$(nproc) + 7) / 8 )) -m cluster

lock:
	$(BIN)/uv pip compile --quiet --universal --python-version 3.11 --all-extras --generate-hashes \
		--custom-compile-command "make lock" pyproject.toml -o requirements.lock

clean:
	rm -rf .venv out
