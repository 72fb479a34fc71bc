package node

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// metricsHeaderTimeout bounds the arrival of a request to the metrics server.
const metricsHeaderTimeout = 10 * time.Second

// startMetricsServer serves metrics, health and profiles until stop is called.
func (r *Runtime) startMetricsServer() (stop func(), _ error) {
	listener, err := net.Listen("tcp", r.Config.MetricsAddress)
	if err != nil {
		return nil, fmt.Errorf("metrics_address = %q: %w", r.Config.MetricsAddress, err)
	}
	r.Metrics.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "fedstore_certificate_expiry_timestamp_seconds", Help: "When the node's certificate expires."},
			func() float64 { return float64(r.Credentials.GetCertificate().NotAfter.Unix()) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "fedstore_directory_version", Help: "Version of the node's directory of sites."},
			func() float64 { return float64(r.Trust.GetDirectory().GetVersion()) }),
	)
	routes := http.NewServeMux()
	routes.Handle("GET /metrics", promhttp.HandlerFor(r.Metrics, promhttp.HandlerOpts{}))
	routes.HandleFunc("GET /healthz", r.serveHealth)
	routes.HandleFunc("GET /debug/pprof/", pprof.Index)
	routes.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	routes.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	server := &http.Server{Handler: routes, ReadHeaderTimeout: metricsHeaderTimeout, ErrorLog: slog.NewLogLogger(r.Logger.Handler(), slog.LevelWarn)}
	go func() { _ = server.Serve(listener) }()
	return func() { _ = server.Close() }, nil
}

// serveHealth answers 200 once the node serves, unless its site is lost.
func (r *Runtime) serveHealth(response http.ResponseWriter, _ *http.Request) {
	if !r.isServing.Load() {
		http.Error(response, "starting, or waiting for the site's admission", http.StatusServiceUnavailable)
	} else if err := r.Trust.VerifyNotLost(r.Principal); err != nil {
		http.Error(response, err.Error(), http.StatusServiceUnavailable)
	} else {
		_, _ = io.WriteString(response, "ok\n")
	}
}
