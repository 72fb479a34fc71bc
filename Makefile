GOLANGCI_LINT = go run github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0
BUF = go run github.com/bufbuild/buf/cmd/buf@v1.75.0

.PHONY: build test race verify generate

build: ## Build bin/fedstore
	CGO_ENABLED=0 go build -o bin/fedstore ./cmd/fedstore

test: ## Run all tests, including those on federations of real processes
	go test -timeout 120m ./...

race: ## Run the package tests under the race detector
	go test -race -timeout 60m ./client/... ./internal/...

verify: ## Check formatting, lint, the module file and the other platforms' builds
	go vet ./...
	$(GOLANGCI_LINT) run ./...
	go mod tidy -diff
	GOOS=darwin go build ./...
	GOOS=windows go build ./...

generate: ## Regenerate internal/pb from proto/
	GOBIN=$(CURDIR)/bin go install google.golang.org/protobuf/cmd/protoc-gen-go@v1.36.12
	GOBIN=$(CURDIR)/bin go install google.golang.org/grpc/cmd/protoc-gen-go-grpc@v1.6.2
	PATH="$(CURDIR)/bin:$$PATH" $(BUF) generate
