package s3

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRequestForAnotherAddressIsProxied(t *testing.T) {
	for _, test := range []struct {
		host, gatewayAddress string
		expected             bool
	}{
		{"gateway:7400", "Gateway:7400", false},
		{"gateway", "gateway:443", false},
		{"[::1]", "[::1]:443", false},
		{"gateway", "gateway:7400", true},
		{"gateway:8080", "gateway:7400", true},
		{"proxy:7400", "gateway:7400", true},
	} {
		require.Equal(t, test.expected, isProxied(&http.Request{Host: test.host}, test.gatewayAddress), test)
	}
}
