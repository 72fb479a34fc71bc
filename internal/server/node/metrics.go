package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/net/netutil"
	"google.golang.org/grpc/codes"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/version"
)

const (
	// metricsHeaderTimeout bounds the arrival of a request to the metrics server.
	metricsHeaderTimeout = 10 * time.Second
	// maxMetricsConnectionCount keeps the metrics port from using up the descriptors.
	maxMetricsConnectionCount = 64
	// collectionTimeout is half of Prometheus's default timeout of a scrape.
	collectionTimeout = 5 * time.Second
)

// startMetricsServer serves metrics, health and profiles until stop is called.
func (r *Runtime) startMetricsServer() (stop func(), _ error) {
	listener, err := r.Config.Host.Listen(r.Config.MetricsAddress)
	if err != nil {
		return nil, fmt.Errorf("metrics_address = %q: %w", r.Config.MetricsAddress, err)
	}
	durations := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "fedstore_request_duration_seconds", Help: "Requests that the node has served.",
		Buckets: []float64{0.001, 0.005, 0.025, 0.1, 0.25, 1, 5, 30},
	}, []string{"method", "code"})
	r.Server.SetObserver(func(method string, code errcode.Code, duration time.Duration) {
		durations.WithLabelValues(method, codes.Code(code).String()).Observe(duration.Seconds())
	})
	r.Metrics.MustRegister(durations, collector{r}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	routes := http.NewServeMux()
	routes.Handle("GET /metrics", promhttp.HandlerFor(r.Metrics, promhttp.HandlerOpts{}))
	routes.HandleFunc("GET /healthz", r.serveHealth)
	routes.HandleFunc("GET /debug/pprof/", pprof.Index)
	routes.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	routes.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	server := &http.Server{
		Handler: routes, ReadHeaderTimeout: metricsHeaderTimeout, IdleTimeout: metricsHeaderTimeout,
		ErrorLog: slog.NewLogLogger(r.Logger.Handler(), slog.LevelWarn),
	}
	go func() { _ = server.Serve(netutil.LimitListener(listener, maxMetricsConnectionCount)) }()
	return func() { _ = server.Close() }, nil
}

// AddCollector, called by a role's constructor, makes each scrape call collect.
func (r *Runtime) AddCollector(collect func(context.Context, Samples) error) {
	r.collectors = append(r.collectors, collect)
}

// AddHealthCheck, called by a role's constructor, makes /healthz fail while check does.
func (r *Runtime) AddHealthCheck(check func() error) { r.healthChecks = append(r.healthChecks, check) }

func (r *Runtime) setServing(isServing bool) {
	r.servingMutex.Lock()
	defer r.servingMutex.Unlock()
	r.isServing = isServing
}

// checkHealth requires r.servingMutex.
func (r *Runtime) checkHealth() error {
	if !r.isServing {
		return errors.New("the node is starting, stopping, or waiting for its site's admission or for an instance epoch")
	}
	err := r.Trust.VerifyNotLost(r.Principal)
	for _, check := range r.healthChecks {
		err = errors.Join(err, check())
	}
	return err
}

func (r *Runtime) serveHealth(response http.ResponseWriter, _ *http.Request) {
	r.servingMutex.RLock()
	err := r.checkHealth()
	r.servingMutex.RUnlock()
	if err != nil {
		http.Error(response, err.Error(), http.StatusServiceUnavailable)
		return
	}
	_, _ = io.WriteString(response, "ok\n")
}

// Samples receives the values of one scrape. Names get the prefix "fedstore_", and labels alternate
// between name and value.
type Samples struct{ output chan<- prometheus.Metric }

// AddGauge adds a value that can rise and fall.
func (s Samples) AddGauge(name, help string, value float64, labels ...string) {
	s.addSample(prometheus.GaugeValue, name, help, value, labels)
}

// AddFlag adds a gauge that is 1 if isSet and otherwise 0.
func (s Samples) AddFlag(name, help string, isSet bool, labels ...string) {
	value := 0.0
	if isSet {
		value = 1
	}
	s.AddGauge(name, help, value, labels...)
}

// AddCounter adds a total.
func (s Samples) AddCounter(name, help string, value uint64, labels ...string) {
	s.addSample(prometheus.CounterValue, name, help, float64(value), labels)
}

func (s Samples) addSample(kind prometheus.ValueType, name, help string, value float64, labels []string) {
	constants := make(prometheus.Labels)
	for pair := range slices.Chunk(labels, 2) {
		constants[pair[0]] = pair[1]
	}
	s.output <- prometheus.MustNewConstMetric(prometheus.NewDesc("fedstore_"+name, help, nil, constants), kind, value)
}

// collector gathers the values that are read at each scrape.
type collector struct{ *Runtime }

// Describe sends nothing, since the set of samples varies.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(output chan<- prometheus.Metric) {
	samples := Samples{output}
	samples.AddGauge("node_info", "The node's identity and build.", 1,
		"site", c.Principal.Site, "role", string(c.Principal.Role), "name", c.Principal.Name, "version", version.GetBuild().Version)
	samples.AddGauge("certificate_expiry_timestamp_seconds", "When the node's certificate expires.", float64(c.Credentials.GetCertificate().NotAfter.Unix()))
	samples.AddGauge("directory_version", "Version of the node's site registry.", float64(c.Trust.GetRegistry().GetVersion()))
	samples.AddCounter("sent_bytes_total", "Bytes sent to other nodes and clients.", c.Server.Traffic.SentBytes.Load()+c.Dialer.Traffic.SentBytes.Load())
	samples.AddCounter("received_bytes_total", "Bytes received from other nodes and clients.", c.Server.Traffic.ReceivedBytes.Load()+c.Dialer.Traffic.ReceivedBytes.Load())

	c.servingMutex.RLock()
	defer c.servingMutex.RUnlock()
	samples.AddFlag("healthy", "1 if /healthz succeeds.", c.checkHealth() == nil)
	if !c.isServing {
		return
	}
	samples.addWarningCount("none", "false", 0) // The metric exists on a healthy node too.
	samples.AddWarnings(c.ListWarnings())
	ctx, cancel := context.WithTimeout(context.Background(), collectionTimeout)
	defer cancel()
	for _, collect := range c.collectors {
		if err := collect(ctx, samples); err != nil {
			c.Logger.Warn("some metrics were not collected", "error", err)
		}
	}
}
