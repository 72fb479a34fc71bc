package gateway

import (
	"encoding/base64"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/oauth2"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/network/config"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/gateway/console"
	"github.com/fedstore/fedstore/internal/server/node"
)

func TestOutageOfTheIdentityProviderIsUnavailable(t *testing.T) {
	const metadataPath = "/.well-known/openid-configuration"
	encode := func(text string) string { return base64.RawURLEncoding.EncodeToString([]byte(text)) }
	for status, expected := range map[int]errcode.Code{429: errcode.Unavailable, 503: errcode.Unavailable, 404: errcode.Other} {
		for _, failingPath := range []string{metadataPath, "/device", "/token", "/keys"} {
			server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
				issuer := "http://" + request.Host
				response.Header().Set("Content-Type", "application/json")
				switch request.URL.Path {
				case failingPath:
					http.Error(response, "maintenance", status)
				case metadataPath:
					fmt.Fprintf(response, `{"issuer": "%[1]s", "device_authorization_endpoint": "%[1]s/device", "token_endpoint": "%[1]s/token", "jwks_uri": "%[1]s/keys"}`, issuer)
				case "/token":
					claims := fmt.Sprintf(`{"iss": %q, "aud": "gateway", "sub": "1"}`, issuer)
					fmt.Fprintf(response, `{"access_token": "a", "id_token": "%s.%s.%s"}`, encode(`{"alg": "RS256"}`), encode(claims), encode("signature"))
				}
			}))
			p := newProvider(&config.OIDC{Issuer: server.URL, ClientID: "gateway", ClientSecret: "secret"}, transport.Proxy{})
			var err error
			if failingPath == "/device" {
				_, err = p.runDeviceFlow(t.Context(), func(*pb.SignInPrompt) error { return nil }, nil)
			} else {
				_, err = browserSignIn{&enrollment{provider: p, runtime: &node.Runtime{Logger: slog.New(slog.DiscardHandler)}}}.RedeemCode(t.Context(), console.Authorization{}, "code")
			}
			require.Equal(t, expected, errcode.Get(err), "%s: %v", failingPath, err)
			if failingPath == metadataPath || failingPath == "/token" {
				_, err = p.refreshSession(t.Context(), "token")
				require.Equal(t, expected, errcode.Get(err), "%s: %v", failingPath, err)
			}
			server.Close()
		}
	}
}

// scriptedTransport answers each request with the next of its statuses, or fails for status 0.
type scriptedTransport struct{ statuses []int }

func (s *scriptedTransport) RoundTrip(*http.Request) (*http.Response, error) {
	status := s.statuses[0]
	s.statuses = s.statuses[1:]
	if status == 0 {
		return nil, io.ErrUnexpectedEOF
	}
	recorder := httptest.NewRecorder()
	recorder.Header().Set("Content-Type", "application/json")
	recorder.WriteHeader(status)
	fmt.Fprint(recorder, map[int]string{200: `{"access_token": "token"}`, 400: `{"error": "authorization_pending"}`}[status])
	return recorder.Result(), nil
}

func TestDeviceCodeOutlastsAnOutageOfTheTokenEndpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &provider{config: &config.OIDC{}, transport: &scriptedTransport{[]int{400, 503, 0, 400, 400, 429, 200}}}
		client := &oauth2.Config{Endpoint: oauth2.Endpoint{TokenURL: "http://provider.invalid/token", AuthStyle: oauth2.AuthStyleInParams}}
		var hasCause []bool
		reportOutage := func(cause string) { hasCause = append(hasCause, cause != "") }
		device := &oauth2.DeviceAuthResponse{Expiry: time.Now().Add(time.Minute)}
		token, err := p.pollForToken(p.newClientContext(t.Context()), client, device, reportOutage)
		require.NoError(t, err)
		require.Equal(t, "token", token.AccessToken)
		require.Equal(t, []bool{true, true, false, true, false}, hasCause)

		p.transport = &scriptedTransport{slices.Repeat([]int{503}, 100)}
		_, err = p.pollForToken(p.newClientContext(t.Context()), client, device, reportOutage)
		require.Error(t, err)
		require.Equal(t, device.Expiry, time.Now())
	})
}
