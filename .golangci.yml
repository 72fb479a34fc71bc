version: "2"
linters:
  default: standard
  enable:
    - bodyclose
    - depguard
    - errorlint
    - misspell
    - nilerr
    - unconvert
  settings:
    depguard:
      rules:
        state-machines:
          files:
            - "**/internal/access/**"
            - "**/internal/index/**"
            - "**/internal/durability/**"
            - "**/internal/placement/**"
            - "!$test"
          deny:
            - pkg: net/http
              desc: a state machine has no network
            - pkg: github.com/fedstore/fedstore/internal/transport
              desc: a state machine has no network
            - pkg: crypto/rand
              desc: a state machine is deterministic
  exclusions:
    presets:
      - std-error-handling
formatters:
  enable:
    - gofmt
run:
  allow-parallel-runners: true
