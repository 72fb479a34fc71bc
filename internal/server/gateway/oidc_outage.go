package gateway

import (
	"context"
	"net/http"
	"sync/atomic"

	"github.com/coreos/go-oidc/v3/oidc"
)

// outageDetector is the transport of one sequence of requests to the provider. The errors of package oidc
// lack the status of a reply, and some lack their cause.
type outageDetector struct {
	transport http.RoundTripper
	// isUnavailable describes the last request.
	isUnavailable atomic.Bool
	// reportAnswer, if set, is called after a request that clears isUnavailable. It may change only between requests.
	reportAnswer func()
}

type outageDetectorKey struct{}

func (d *outageDetector) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := d.transport.RoundTrip(request)
	d.isUnavailable.Store(err != nil || response.StatusCode == http.StatusTooManyRequests || response.StatusCode >= http.StatusInternalServerError)
	if d.reportAnswer != nil && !d.isUnavailable.Load() {
		d.reportAnswer()
	}
	return response, err
}

// newClientContext returns the context for one sequence of requests to the provider.
func (p *provider) newClientContext(ctx context.Context) context.Context {
	detector := &outageDetector{transport: p.transport}
	return oidc.ClientContext(context.WithValue(ctx, outageDetectorKey{}, detector), &http.Client{Timeout: providerTimeout, Transport: detector})
}

// getOutageDetector requires a result of newClientContext.
func getOutageDetector(ctx context.Context) *outageDetector {
	return ctx.Value(outageDetectorKey{}).(*outageDetector)
}
