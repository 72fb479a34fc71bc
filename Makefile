GOLANGCI_LINT = go run github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0
BUF = go run github.com/bufbuild/buf/cmd/buf@v1.75.0
VERSION = $(shell git describe --tags --match 'v*' --always --dirty 2>/dev/null || echo devel)
PLATFORMS = linux-amd64 linux-arm64 darwin-amd64 darwin-arm64 windows-amd64
DOCUMENTS = CHANGELOG.md LICENSE README.md deploy docs journal
# These tests pass a time of their own clock to --at or --since, or mix skewed and unskewed binaries
# under a retention period of one second.
WALL_CLOCK_TESTS = TestAuditSurvivesRestart|TestCommands/restore_at_a_time|TestDivergence
SCRIPTS = .ci/run $(wildcard bench/*.sh bench/*/*.sh test/*/*.sh) test/planted/run
SEEDS = 1-4
SEED = 1
DURATION = 600
PARALLEL = 1
DURATIONS = $(CURDIR)/bin/test-durations.txt
# The leading dot keeps the go command out of this directory.
PYTHON_ENVIRONMENT = $(CURDIR)/bin/.python
export FEDSTORE_TEST_PYTHON ?= $(wildcard $(PYTHON_ENVIRONMENT)/bin/python)
export PATH := $(PATH):$(PYTHON_ENVIRONMENT)/bin

.PHONY: build chaos chaos-extended chaos-load chaos-rebalancing chaos-scenarios chaos-upgrade dist generate help known-issues model planted power-loss python race skew test test-short undone-fixes verify

build: ## Build bin/fedstore
	CGO_ENABLED=0 go build -o bin/fedstore ./cmd/fedstore

dist: ## Build static release archives, with checksums, in dist/
	rm -rf dist
	set -e; for platform in $(PLATFORMS); do \
		name=fedstore-$(VERSION)-$$platform; \
		CGO_ENABLED=0 GOOS=$${platform%-*} GOARCH=$${platform#*-} go build -trimpath -ldflags="-s -X github.com/fedstore/fedstore/internal/base/version.release=$(VERSION)" -o dist/$$name/ ./cmd/fedstore; \
		cp -R $(DOCUMENTS) dist/$$name/; \
		tar -C dist -czf dist/$$name.tar.gz $$name; \
		rm -r dist/$$name; \
	done
	cd dist && sha256sum *.tar.gz > SHA256SUMS

# The package tests take no slots of simtest.AcquireSlots, so they end before the first federation starts.
test: ## Run all tests, including those on federations of real processes
	go build -o bin/fedstore-test ./cmd/fedstore
	: > $(DURATIONS)
	export FEDSTORE_TEST_BINARY=$${FEDSTORE_TEST_BINARY:-$(CURDIR)/bin/fedstore-test} FEDSTORE_TEST_DURATIONS=$(DURATIONS); \
		go test -count=1 -timeout 120m $$(go list ./... | grep -v /fedstore/test/); package_exit_code=$$?; \
		go test -count=1 -timeout 120m ./test/... && exit $$package_exit_code
	@echo "The slowest tests of $(DURATIONS):"; sort -rn $(DURATIONS) | sed 10q

test-short: ## Run the package tests with fewer seeds, and one main job on real processes
	go test -short ./...

skew: ## Run the tests on real processes with ten minutes of clock skew between sites
	test/skew/build.sh bin/fedstore-skew
	FEDSTORE_TEST_BINARY=$(CURDIR)/bin/fedstore-skew go test -count=1 -timeout 120m -skip '$(WALL_CLOCK_TESTS)' ./test/...

# By default the detector maps new shadow memory for each buffer above 64 KiB, and its page faults take most of the time.
race: ## Run the package tests under the race detector
	GORACE=clear_shadow_mmap_threshold=67108864 go test -race -timeout 60m ./client/... ./internal/...

verify: ## Check formatting, lint, the module files and the other platforms' builds; needs promtool, shellcheck, mypy and pyflakes3
	$(GOLANGCI_LINT) run ./...
	cd bench/etcd && $(GOLANGCI_LINT) run ./...
	go mod tidy -diff
	cd bench/etcd && go mod tidy -diff
	promtool test rules deploy/alerts_test.yml
	shellcheck $(SCRIPTS)
	mypy --strict --cache-dir=/dev/null bench/generate.py bench/many_files.py
	cd test/powerloss && mypy --strict --cache-dir=/dev/null *.py
	cd bench/overload && mypy --strict --cache-dir=/dev/null *.py
	MYPYPATH=test/knownissues/harness:test/powerloss mypy --strict --allow-any-generics --no-warn-return-any --ignore-missing-imports \
		--cache-dir=/dev/null test/knownissues/run.py test/knownissues/*/*.py
	pyflakes3 bench/generate.py bench/many_files.py bench/overload test/powerloss test/knownissues
	GOOS=darwin go build ./...
	GOOS=windows go build ./...

python: ## Install xarray, pyarrow and s5cmd for 'make test', and lint the script that uses them; needs micromamba
	micromamba create --yes --quiet --prefix $(PYTHON_ENVIRONMENT) --file test/web/environment.yml
	$(PYTHON_ENVIRONMENT)/bin/mypy --strict --cache-dir=/dev/null test/web/datasets.py
	$(PYTHON_ENVIRONMENT)/bin/ruff check --no-cache test/web/datasets.py
	$(PYTHON_ENVIRONMENT)/bin/ruff format --no-cache --line-length 120 --check test/web/datasets.py

generate: ## Regenerate internal/base/pb from proto/
	GOBIN=$(CURDIR)/bin go install google.golang.org/protobuf/cmd/protoc-gen-go@v1.36.12
	GOBIN=$(CURDIR)/bin go install google.golang.org/grpc/cmd/protoc-gen-go-grpc@v1.6.2
	PATH="$(CURDIR)/bin:$$PATH" $(BUF) generate

chaos: ## Run the fault campaign of docs/promises.md, such as: make chaos SEEDS=1-50 PARALLEL=4
	CGO_ENABLED=0 go build -o bin/ ./cmd/fedstore ./test/chaos
	bin/chaos -fedstore bin/fedstore -seeds $(SEEDS) -parallel $(PARALLEL) -output bin/chaos-results

chaos-extended: ## Run the fault campaign with the extended faults and without an operator
	CGO_ENABLED=0 go build -o bin/ ./test/chaos
	CGO_ENABLED=0 bin/chaos -build-fedstore bin/clock
	bin/chaos -fedstore bin/clock/fedstore -extended-faults -no-operator -fault-duration 90s \
		-seeds $(SEEDS) -parallel $(PARALLEL) -output bin/chaos-results

chaos-load: ## Run the fault campaign with groups, guests, searches, jobs and mirrors
	CGO_ENABLED=0 go build -o bin/ ./cmd/fedstore ./test/chaos
	bin/chaos -extended-load -seeds $(SEEDS) -parallel $(PARALLEL) -output bin/chaos-results/load

chaos-upgrade: ## Run that during an upgrade, such as: make chaos-upgrade PREVIOUS=/path/to/released/fedstore
	$(if $(PREVIOUS),,$(error Set PREVIOUS to the path of the previous release's binary))
	CGO_ENABLED=0 go build -o bin/ ./cmd/fedstore ./test/chaos
	bin/chaos -extended-load -previous-fedstore $(PREVIOUS) -fault-duration 90s \
		-seeds $(SEEDS) -parallel $(PARALLEL) -output bin/chaos-results/upgrade

chaos-rebalancing: ## Run the fault campaign's scenario of rebalancing; needs user namespaces
	CGO_ENABLED=0 go build -o bin/ ./cmd/fedstore ./test/chaos
	unshare -Urm bin/chaos -mount-tmpfs -scenario rebalancing -seeds $(SEEDS) -parallel $(PARALLEL) -output bin/chaos-results/rebalancing

chaos-scenarios: ## Run the fault campaign's scenarios: opposite commands on stalled links, and departures
	CGO_ENABLED=0 go build -o bin/ ./cmd/fedstore ./test/chaos
	set -e; for scenario in opposite-commands departures; do \
		bin/chaos -scenario $$scenario -seeds $(SEEDS) -parallel $(PARALLEL) -output bin/chaos-results/$$scenario; \
	done

model: ## Run the whole-system test of docs/testing/model-test.md, such as: make model SEEDS=100-199
	FEDSTORE_MODEL_SEEDS=$(SEEDS) go test -count=1 -timeout 0 -run 'Test(Seeded|Focused|Unattended)Plans' ./test/system

known-issues: ## Run the scripts of docs/known-issues.md, which are expected to fail, or those named in BUGS
	test/knownissues/run.py $(BUGS)

undone-fixes: ## Show which bugs of test/system/undone the whole-system test finds, or those named in BUGS
	test/system/undone/run $(BUGS)

planted: ## Show that the checkers catch each bug in test/planted, or those named in BUGS
	test/planted/run $(BUGS)

power-loss: build ## Cut the power of sites under load for DURATION seconds; needs root and loop devices
	FEDSTORE_BINARY=$(CURDIR)/bin/fedstore python3 -B test/powerloss/power_loss.py --seed $(SEED) --duration $(DURATION)

help: ## List the targets
	@sed -n 's/^\([a-z-]*\):.*## /\1\t/p' Makefile | expand -t 16
