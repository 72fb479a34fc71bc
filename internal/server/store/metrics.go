package store

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	// repairs has the labels "method" and "result".
	repairs                         *prometheus.CounterVec
	damagedFragments, scrubbedBytes prometheus.Counter
}

func newMetrics(registry *prometheus.Registry) metrics {
	factory := promauto.With(registry)
	return metrics{
		repairs: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "fedstore_store_repairs_total", Help: "Repairs that ended, by scheduled method and result.",
		}, []string{"method", "result"}),
		damagedFragments: factory.NewCounter(prometheus.CounterOpts{Name: "fedstore_store_damaged_fragments_total", Help: "Fragments found missing or corrupt on a working disk."}),
		scrubbedBytes:    factory.NewCounter(prometheus.CounterOpts{Name: "fedstore_store_scrubbed_bytes_total", Help: "Fragment bytes that scrubs have covered."}),
	}
}
