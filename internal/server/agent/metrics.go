package agent

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	committedChanges, changedReads prometheus.Counter
	// scanFailures has the label "collection".
	scanFailures *prometheus.CounterVec
}

func newMetrics(registry *prometheus.Registry) metrics {
	factory := promauto.With(registry)
	return metrics{
		committedChanges: factory.NewCounter(prometheus.CounterOpts{Name: "fedstore_agent_changes_total", Help: "Index changes committed."}),
		changedReads:     factory.NewCounter(prometheus.CounterOpts{Name: "fedstore_agent_changed_reads_total", Help: "Reads refused because the content changed."}),
		scanFailures: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "fedstore_agent_scan_failures_total", Help: "Paths and whole collections that a background scan could not read.",
		}, []string{"collection"}),
	}
}
