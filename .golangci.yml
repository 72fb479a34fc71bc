version: "2"
linters:
  default: standard
  enable:
    - bodyclose
    - depguard
    - errorlint
    - forbidigo
    - misspell
    - nilerr
    - unconvert
  settings:
    # The layers of docs/architecture.md. Each allows only itself and the listed layers.
    depguard:
      rules:
        base:
          list-mode: lax
          files: ["**/internal/base/**", "!$test"]
          allow:
            - github.com/fedstore/fedstore/internal/base
          deny:
            - {pkg: github.com/fedstore/fedstore/, desc: not a layer that base may import}
        format:
          list-mode: lax
          files: ["**/internal/format/**", "!$test"]
          allow:
            - github.com/fedstore/fedstore/internal/base
            - github.com/fedstore/fedstore/internal/format
          deny:
            - {pkg: github.com/fedstore/fedstore/, desc: not a layer that format may import}
        state:
          list-mode: lax
          files: ["**/internal/state/**", "!$test"]
          allow:
            - github.com/fedstore/fedstore/internal/base
            - github.com/fedstore/fedstore/internal/format
            - github.com/fedstore/fedstore/internal/state
          deny:
            - {pkg: github.com/fedstore/fedstore/, desc: not a layer that state may import}
        durability-keyspace:
          list-mode: lax
          files: ["**/internal/state/durability/keyspace/**", "!$test"]
          deny:
            - {pkg: github.com/fedstore/fedstore/internal/state/durability, desc: keyspace imports only the parts of durability below it}
        durability-usagestate:
          list-mode: lax
          files: ["**/internal/state/durability/usagestate/**", "!$test"]
          allow:
            - github.com/fedstore/fedstore/internal/state/durability/keyspace
          deny:
            - {pkg: github.com/fedstore/fedstore/internal/state/durability, desc: usagestate imports only the parts of durability below it}
        durability-stripestate:
          list-mode: lax
          files: ["**/internal/state/durability/stripestate/**", "!$test"]
          allow:
            - github.com/fedstore/fedstore/internal/state/durability/keyspace
            - github.com/fedstore/fedstore/internal/state/durability/usagestate
          deny:
            - {pkg: github.com/fedstore/fedstore/internal/state/durability, desc: stripestate imports only the parts of durability below it}
        durability-contentstate:
          list-mode: lax
          files: ["**/internal/state/durability/contentstate/**", "!$test"]
          allow:
            - github.com/fedstore/fedstore/internal/state/durability/keyspace
            - github.com/fedstore/fedstore/internal/state/durability/usagestate
            - github.com/fedstore/fedstore/internal/state/durability/jobstate
            - github.com/fedstore/fedstore/internal/state/durability/stripestate
          deny:
            - {pkg: github.com/fedstore/fedstore/internal/state/durability, desc: contentstate imports only the parts of durability below it}
        durability-recovery:
          list-mode: lax
          files: ["**/internal/state/durability/recovery/**", "!$test"]
          allow:
            - github.com/fedstore/fedstore/internal/state/durability/keyspace
            - github.com/fedstore/fedstore/internal/state/durability/usagestate
            - github.com/fedstore/fedstore/internal/state/durability/jobstate
            - github.com/fedstore/fedstore/internal/state/durability/stripestate
            - github.com/fedstore/fedstore/internal/state/durability/contentstate
          deny:
            - {pkg: github.com/fedstore/fedstore/internal/state/durability, desc: recovery imports only the parts of durability below it}
        network:
          list-mode: lax
          files: ["**/internal/network/**", "!$test"]
          allow:
            - github.com/fedstore/fedstore/internal/base
            - github.com/fedstore/fedstore/internal/format
            - github.com/fedstore/fedstore/internal/network
          deny:
            - {pkg: github.com/fedstore/fedstore/, desc: not a layer that network may import}
        consensus:
          list-mode: lax
          files: ["**/internal/consensus/**", "!$test"]
          allow:
            - github.com/fedstore/fedstore/internal/base
            - github.com/fedstore/fedstore/internal/format
            - github.com/fedstore/fedstore/internal/state
            - github.com/fedstore/fedstore/internal/network
            - github.com/fedstore/fedstore/internal/consensus
          deny:
            - {pkg: github.com/fedstore/fedstore/, desc: not a layer that consensus may import}
        fetch:
          list-mode: lax
          files: ["**/internal/fetch/**", "!$test"]
          allow:
            - github.com/fedstore/fedstore/internal/base
            - github.com/fedstore/fedstore/internal/format
            - github.com/fedstore/fedstore/internal/network
            - github.com/fedstore/fedstore/internal/fetch
          deny:
            - {pkg: github.com/fedstore/fedstore/, desc: not a layer that fetch may import}
        client:
          list-mode: lax
          files: ["**/client/**", "!$test"]
          allow:
            - github.com/fedstore/fedstore/internal/base
            - github.com/fedstore/fedstore/internal/format
            - github.com/fedstore/fedstore/internal/network
            - github.com/fedstore/fedstore/internal/fetch
            - github.com/fedstore/fedstore/client
          deny:
            - {pkg: github.com/fedstore/fedstore/, desc: not a layer that client may import}
        server:
          list-mode: lax
          files: ["**/internal/server/**", "!$test"]
          deny:
            - {pkg: github.com/fedstore/fedstore/internal/dev, desc: nodes contain no simulator code}
            - {pkg: github.com/fedstore/fedstore/internal/cli, desc: not a layer that server may import}
        node:
          list-mode: lax
          files: ["**/internal/server/node/**", "!$test"]
          allow:
            - github.com/fedstore/fedstore/internal/server/node
          deny:
            - {pkg: github.com/fedstore/fedstore/internal/server, desc: node is shared by the roles}
            - {pkg: github.com/fedstore/fedstore/internal/consensus, desc: only the core replicates}
        core:
          list-mode: lax
          files: ["**/internal/server/core/**", "!$test"]
          allow:
            - github.com/fedstore/fedstore/internal/server/node
            - github.com/fedstore/fedstore/internal/server/core
          deny:
            - {pkg: github.com/fedstore/fedstore/internal/server, desc: one role never imports another}
        catalog-view:
          list-mode: lax
          files: ["**/catalog/view/**", "!$test"]
          deny:
            - {pkg: github.com/fedstore/fedstore/internal/server/core/catalog, desc: not a lower package of catalog}
        catalog-links:
          list-mode: lax
          files: ["**/catalog/linktargets/**", "**/catalog/publishing/**", "**/catalog/groups/**", "**/catalog/guests/**", "**/catalog/descriptions/**", "!$test"]
          allow:
            - github.com/fedstore/fedstore/internal/server/core/catalog/view
          deny:
            - {pkg: github.com/fedstore/fedstore/internal/server/core/catalog, desc: not a lower package of catalog}
        catalog-listing:
          list-mode: lax
          files: ["**/catalog/listing/**", "!$test"]
          allow:
            - github.com/fedstore/fedstore/internal/server/core/catalog/view
            - github.com/fedstore/fedstore/internal/server/core/catalog/linktargets
          deny:
            - {pkg: github.com/fedstore/fedstore/internal/server/core/catalog, desc: not a lower package of catalog}
        catalog-handlers:
          list-mode: lax
          files: ["**/catalog/authorization/**", "**/catalog/projects/**", "**/catalog/auditquery/**", "!$test"]
          allow:
            - github.com/fedstore/fedstore/internal/server/core/catalog/view
            - github.com/fedstore/fedstore/internal/server/core/catalog/linktargets
            - github.com/fedstore/fedstore/internal/server/core/catalog/listing
          deny:
            - {pkg: github.com/fedstore/fedstore/internal/server/core/catalog, desc: not a lower package of catalog}
        durability-local:
          list-mode: lax
          files: ["**/durabilityservice/local/**", "**/durabilityservice/backups/**", "!$test"]
          deny:
            - {pkg: github.com/fedstore/fedstore/internal/server/core/durabilityservice, desc: not a lower package of durabilityservice}
        durability-health:
          list-mode: lax
          files: ["**/durabilityservice/callers/**", "**/durabilityservice/health/**", "!$test"]
          allow:
            - github.com/fedstore/fedstore/internal/server/core/durabilityservice/local
          deny:
            - {pkg: github.com/fedstore/fedstore/internal/server/core/durabilityservice, desc: not a lower package of durabilityservice}
        durability-manifests:
          list-mode: lax
          files: ["**/durabilityservice/manifests/**", "!$test"]
          allow:
            - github.com/fedstore/fedstore/internal/server/core/durabilityservice/local
            - github.com/fedstore/fedstore/internal/server/core/durabilityservice/callers
          deny:
            - {pkg: github.com/fedstore/fedstore/internal/server/core/durabilityservice, desc: not a lower package of durabilityservice}
        durability-handlers:
          list-mode: lax
          files: ["**/durabilityservice/writer/**", "**/durabilityservice/snapshots/**", "**/durabilityservice/retention/**", "**/durabilityservice/repair/**", "**/durabilityservice/archives/**", "**/durabilityservice/quotas/**", "**/durabilityservice/uploads/**", "!$test"]
          allow:
            - github.com/fedstore/fedstore/internal/server/core/durabilityservice/local
            - github.com/fedstore/fedstore/internal/server/core/durabilityservice/backups
            - github.com/fedstore/fedstore/internal/server/core/durabilityservice/callers
            - github.com/fedstore/fedstore/internal/server/core/durabilityservice/health
            - github.com/fedstore/fedstore/internal/server/core/durabilityservice/manifests
          deny:
            - {pkg: github.com/fedstore/fedstore/internal/server/core/durabilityservice, desc: not a lower package of durabilityservice}
        gateway:
          list-mode: lax
          files: ["**/internal/server/gateway/**", "!$test"]
          allow:
            - github.com/fedstore/fedstore/internal/server/node
            - github.com/fedstore/fedstore/internal/server/gateway
          deny:
            - {pkg: github.com/fedstore/fedstore/internal/server, desc: one role never imports another}
            - {pkg: github.com/fedstore/fedstore/internal/consensus, desc: only the core replicates}
        store:
          list-mode: lax
          files: ["**/internal/server/store/**", "!$test"]
          allow:
            - github.com/fedstore/fedstore/internal/server/node
            - github.com/fedstore/fedstore/internal/server/store
          deny:
            - {pkg: github.com/fedstore/fedstore/internal/server, desc: one role never imports another}
            - {pkg: github.com/fedstore/fedstore/internal/consensus, desc: only the core replicates}
        store-disk:
          list-mode: lax
          files: ["**/internal/server/store/disk/**", "!$test"]
          deny:
            - {pkg: github.com/fedstore/fedstore/internal/server/store, desc: not a package of the store that this one may import}
        store-fragment:
          list-mode: lax
          files: ["**/internal/server/store/fragment/**", "!$test"]
          allow:
            - github.com/fedstore/fedstore/internal/server/store/disk
          deny:
            - {pkg: github.com/fedstore/fedstore/internal/server/store, desc: not a package of the store that this one may import}
        store-correction:
          list-mode: lax
          files: ["**/internal/server/store/correction/**", "!$test"]
          allow:
            - github.com/fedstore/fedstore/internal/server/store/disk
            - github.com/fedstore/fedstore/internal/server/store/fragment
          deny:
            - {pkg: github.com/fedstore/fedstore/internal/server/store, desc: not a package of the store that this one may import}
        store-loops:
          list-mode: lax
          files: ["**/internal/server/store/deletion/**", "**/internal/server/store/reconcile/**", "**/internal/server/store/repair/**", "**/internal/server/store/scrub/**", "!$test"]
          allow:
            - github.com/fedstore/fedstore/internal/server/store/correction
            - github.com/fedstore/fedstore/internal/server/store/disk
            - github.com/fedstore/fedstore/internal/server/store/fragment
            - github.com/fedstore/fedstore/internal/server/store/rebuild
          deny:
            - {pkg: github.com/fedstore/fedstore/internal/server/store, desc: not a package of the store that this one may import}
        agent:
          list-mode: lax
          files: ["**/internal/server/agent/**", "!$test"]
          allow:
            - github.com/fedstore/fedstore/internal/server/node
            - github.com/fedstore/fedstore/internal/server/agent
          deny:
            - {pkg: github.com/fedstore/fedstore/internal/server, desc: one role never imports another}
            - {pkg: github.com/fedstore/fedstore/internal/consensus, desc: only the core replicates}
        agent-collections:
          list-mode: lax
          files: ["**/internal/server/agent/collections/**", "!$test"]
          deny:
            - {pkg: github.com/fedstore/fedstore/internal/server/agent/indexer, desc: a later package of the agent}
            - {pkg: github.com/fedstore/fedstore/internal/server/agent/originals, desc: a later package of the agent}
            - {pkg: github.com/fedstore/fedstore/internal/server/agent/compactor, desc: a later package of the agent}
            - {pkg: github.com/fedstore/fedstore/internal/server/agent/linktree, desc: a later package of the agent}
            - {pkg: github.com/fedstore/fedstore/internal/server/agent/regions, desc: a later package of the agent}
            - {pkg: github.com/fedstore/fedstore/internal/server/agent/protectjob, desc: a later package of the agent}
        agent-indexer:
          list-mode: lax
          files: ["**/internal/server/agent/indexer/**", "!$test"]
          deny:
            - {pkg: github.com/fedstore/fedstore/internal/server/agent/originals, desc: a later package of the agent}
            - {pkg: github.com/fedstore/fedstore/internal/server/agent/compactor, desc: a later package of the agent}
            - {pkg: github.com/fedstore/fedstore/internal/server/agent/linktree, desc: a later package of the agent}
            - {pkg: github.com/fedstore/fedstore/internal/server/agent/regions, desc: a later package of the agent}
            - {pkg: github.com/fedstore/fedstore/internal/server/agent/protectjob, desc: a later package of the agent}
        agent-originals:
          list-mode: lax
          files: ["**/internal/server/agent/originals/**", "!$test"]
          deny:
            - {pkg: github.com/fedstore/fedstore/internal/server/agent/compactor, desc: a later package of the agent}
            - {pkg: github.com/fedstore/fedstore/internal/server/agent/linktree, desc: a later package of the agent}
            - {pkg: github.com/fedstore/fedstore/internal/server/agent/regions, desc: a later package of the agent}
            - {pkg: github.com/fedstore/fedstore/internal/server/agent/protectjob, desc: a later package of the agent}
        agent-compactor:
          list-mode: lax
          files: ["**/internal/server/agent/compactor/**", "!$test"]
          deny:
            - {pkg: github.com/fedstore/fedstore/internal/server/agent/linktree, desc: a later package of the agent}
            - {pkg: github.com/fedstore/fedstore/internal/server/agent/regions, desc: a later package of the agent}
            - {pkg: github.com/fedstore/fedstore/internal/server/agent/protectjob, desc: a later package of the agent}
        agent-linktree:
          list-mode: lax
          files: ["**/internal/server/agent/linktree/**", "!$test"]
          deny:
            - {pkg: github.com/fedstore/fedstore/internal/server/agent/regions, desc: a later package of the agent}
            - {pkg: github.com/fedstore/fedstore/internal/server/agent/protectjob, desc: a later package of the agent}
        agent-regions:
          list-mode: lax
          files: ["**/internal/server/agent/regions/**", "!$test"]
          deny:
            - {pkg: github.com/fedstore/fedstore/internal/server/agent/protectjob, desc: a later package of the agent}
        agent-protectjob:
          list-mode: lax
          files: ["**/internal/server/agent/protectjob/**", "!$test"]
          deny:
            - {pkg: github.com/fedstore/fedstore/internal/server/agent/jobrunner, desc: a later package of the agent}
        dev:
          list-mode: lax
          files: ["**/internal/dev/**", "!$test"]
          deny:
            - {pkg: github.com/fedstore/fedstore/internal/cli, desc: not a layer that dev may import}
        deterministic:
          list-mode: lax
          files: ["**/internal/state/**", "**/internal/consensus/protocol/**", "!$test"]
          deny:
            - {pkg: os, desc: deterministic code does no I/O and has no global random source}
            - {pkg: net/http, desc: deterministic code does no I/O and has no global random source}
            - {pkg: crypto/rand, desc: deterministic code does no I/O and has no global random source}
            - {pkg: syscall, desc: deterministic code does no I/O and has no global random source}
    forbidigo:
      analyze-types: true
      forbid:
        - pattern: ^time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)$
          msg: deterministic code receives the time as an argument
        - pattern: ^(os\..*|net\.(Dial|Listen|Lookup|Resolve).*)$
          msg: deterministic code does no I/O
        - pattern: ^rand\.(N|Int.*|Uint.*|Float.*|NormFloat64|ExpFloat64|Perm|Shuffle|Read|Text)$
          msg: deterministic code receives its random source as an argument
  exclusions:
    presets:
      - std-error-handling
    rules:
      - linters: [forbidigo]
        path-except: ^internal/(state|consensus/protocol)/
      - linters: [forbidigo]
        path: _test\.go$
formatters:
  enable:
    - gofmt
run:
  allow-parallel-runners: true
