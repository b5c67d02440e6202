PYTHON ?= python3
BIN := .venv/bin

.PHONY: setup demo docs merge-table test test-quick test-all test-without-clusters durations lint lock clean

# Bytecode is compiled here, since a replica is four processes and PYTHONDONTWRITEBYTECODE may be set.
setup: .venv/installed
	@scripts/install-etcd $(BIN)
	@$(BIN)/python -m compileall -q src

.venv/installed: requirements.lock pyproject.toml
	@$(PYTHON) -m venv .venv || { echo "Lowmere needs Python 3.11 or later with venv: apt-get install python3-venv"; exit 1; }
	$(BIN)/pip install --quiet --disable-pip-version-check uv
	$(BIN)/uv pip install --quiet --python $(BIN)/python --compile-bytecode --require-hashes -r requirements.lock
	$(BIN)/uv pip install --quiet --python $(BIN)/python --no-deps -e .
	@touch $@

# A feeder with no meter, from 19:00, through a congested evening, until the batteries have spent its charge.
# The faults file kills the feeder's owner at 21:20, in mid-tick, while batteries charge by its signal.
demo: setup
	$(BIN)/lowmere fleet out/demo-fleet --sites 16 --start-hour 19 --seed 1 --force
	$(BIN)/lowmere simulate out/demo-fleet --faults examples/demo-faults.json --rounds 24 --out out/demo-run
	$(BIN)/lowmere report out/demo-run

# Every rule, with and without the check, on three kinds of fleet: about 4 minutes on 32 cores.
# The time grows with SITES, with DAYS less the 7 of history, and with the number of SEEDS and RULES.
SITES ?= 90
DAYS ?= 14
FLEET_SEED ?= 0
SEEDS ?= 0,1
RULES ?=
TABLE ?= out/merge-table
TABLE_FLEET = --sites $(SITES) --days $(DAYS) --seed $(FLEET_SEED) --force

merge-table: setup
	$(BIN)/lowmere fleet $(TABLE)/window $(TABLE_FLEET)
	$(BIN)/lowmere fleet $(TABLE)/market $(TABLE_FLEET) --market
	$(BIN)/lowmere fleet $(TABLE)/drift $(TABLE_FLEET) --drift
	$(BIN)/lowmere compare $(TABLE)/window $(TABLE)/market $(TABLE)/drift --out $(TABLE) \
		--faults $(TABLE)/window/faults.json --seeds $(SEEDS) $(if $(RULES),--rules $(RULES))

docs: setup
	$(BIN)/mkdocs build --strict
	@echo "Open out/site/index.html. To search it too, run $(BIN)/mkdocs serve"

lint: setup
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports
	$(BIN)/python scripts/journal.py check

# Cluster tests use 0.7 of a core on average, so each gets 1.3. They come second, when numba's cache is warm.
# The few that hold real processes to a deadline come last, and each gets eight cores.
# See journal/fixes/live-loop/quick-checks.md.
CORES ?= $(shell scripts/count-cores)
WORKERS ?= $(shell echo $$(( $(CORES) < 32 ? $(CORES) : 32 )))
CLUSTER_WORKERS ?= $(shell echo $$(( $(WORKERS) < 2 ? 1 : $(WORKERS) * 3 / 4 )))
DEADLINE_WORKERS ?= $(shell echo $$(( ($(WORKERS) + 7) / 8 )))
# With bytecode saved, the tests' assertions are rewritten once, and not by every worker of every run.
PYTEST = OPENBLAS_NUM_THREADS=1 PYTHONDONTWRITEBYTECODE= $(BIN)/pytest -q --dist loadgroup --no-loadscope-reorder \
	--durations 5 $(PYTEST_OPTIONS)

test: setup
	$(MAKE) --no-print-directory -j 2 --output-sync lint test-quick

# The extra worker is for the smoke test, which waits for much of its time.
test-quick: setup
	$(PYTEST) -n $$(( $(WORKERS) + 1 )) -m "smoke or not (cluster or slow or tools)"

test-all: setup
	$(MAKE) --no-print-directory -j 2 --output-sync lint test-without-clusters
	$(PYTEST) -n $(CLUSTER_WORKERS) -m "cluster and not deadline"
	$(PYTEST) -n $(DEADLINE_WORKERS) -m deadline

test-without-clusters: setup
	scripts/install-test-tools
	$(PYTEST) -n $(WORKERS) -m "not cluster"

durations:
	$(MAKE) test-all PYTEST_OPTIONS=--record-durations

lock:
	$(BIN)/uv pip compile --quiet --universal --python-version 3.11 --all-extras --generate-hashes \
		--custom-compile-command "make lock" pyproject.toml -o requirements.lock

clean:
	rm -rf .venv out
