package indexer

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	committedChanges prometheus.Counter
	// scanFailures has the label "collection".
	scanFailures *prometheus.CounterVec
}

func newMetrics(registry *prometheus.Registry) metrics {
	factory := promauto.With(registry)
	return metrics{
		committedChanges: factory.NewCounter(prometheus.CounterOpts{Name: "fedstore_agent_changes_total", Help: "Index changes committed."}),
		scanFailures: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "fedstore_agent_scan_failures_total", Help: "Paths and whole collections that a background scan could not read.",
		}, []string{"collection"}),
	}
}
