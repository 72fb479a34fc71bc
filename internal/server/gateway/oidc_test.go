package gateway

import (
	"encoding/base64"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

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
				_, err = p.runDeviceFlow(t.Context(), func(*pb.SignInPrompt) error { return nil })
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
