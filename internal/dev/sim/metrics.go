package sim

import (
	"context"
	"io"
	"net"
	"net/http"
)

// GetCoreMetrics returns the metrics page of site's core.
func (f *Federation) GetCoreMetrics(ctx context.Context, site string) (string, error) {
	current, err := f.loadState()
	if err != nil {
		return "", err
	}
	url := "http://" + net.JoinHostPort(current.getHost(site), coreMetricsPort) + "/metrics"
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return "", err
	}
	machine, err := f.OpenHost(site)
	if err != nil {
		return "", err
	}
	dial := func(ctx context.Context, _, address string) (net.Conn, error) {
		if f.Backend != nil {
			return f.Backend.Dial(ctx, address)
		}
		return machine.Dial(ctx, address)
	}
	client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: dial}, Timeout: controlClient.Timeout}
	response, err := client.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	return string(page), err
}
