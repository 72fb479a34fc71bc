package setup_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zitadel/oidc/v3/example/server/storage"
	"github.com/zitadel/oidc/v3/pkg/oidc"
	"github.com/zitadel/oidc/v3/pkg/op"

	"github.com/fedstore/fedstore/internal/cli"
)

// accountStore holds the provider's accounts, by subject.
type accountStore map[string]*storage.User

func (a accountStore) GetUserByID(id string) *storage.User  { return a[id] }
func (accountStore) GetUserByUsername(string) *storage.User { return nil }
func (accountStore) ExampleClientID() string                { return "service" }

// providerStorage serializes access to a device flow's state, which the example storage shares.
type providerStorage struct {
	*storage.Storage
	mutex sync.Mutex
	// hasEndedSessions makes every refresh token invalid.
	hasEndedSessions atomic.Bool
}

// refreshingClient adds the grant that the example's device client lacks.
type refreshingClient struct{ op.Client }

func (refreshingClient) GrantTypes() []oidc.GrantType {
	return []oidc.GrantType{oidc.GrantTypeDeviceCode, oidc.GrantTypeRefreshToken}
}

func (s *providerStorage) GetClientByClientID(ctx context.Context, clientID string) (op.Client, error) {
	client, err := s.Storage.GetClientByClientID(ctx, clientID)
	return refreshingClient{client}, err
}

func (s *providerStorage) TokenRequestByRefreshToken(ctx context.Context, token string) (op.RefreshTokenRequest, error) {
	if s.hasEndedSessions.Load() {
		return nil, op.ErrInvalidRefreshToken
	}
	return s.Storage.TokenRequestByRefreshToken(ctx, token)
}

// CreateAccessAndRefreshTokens passes on the client's ID, which the example reads only from its own types.
func (s *providerStorage) CreateAccessAndRefreshTokens(ctx context.Context, request op.TokenRequest, token string) (string, string, time.Time, error) {
	if device, isDevice := request.(*op.DeviceAuthorizationState); isDevice {
		request = &storage.AuthRequest{ApplicationID: device.ClientID, UserID: device.Subject, Scopes: device.Scopes}
	}
	return s.Storage.CreateAccessAndRefreshTokens(ctx, request, token)
}

func (s *providerStorage) GetDeviceAuthorizatonState(ctx context.Context, clientID, deviceCode string) (*op.DeviceAuthorizationState, error) { //nolint:misspell // The library's name.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state, err := s.Storage.GetDeviceAuthorizatonState(ctx, clientID, deviceCode)
	if err != nil {
		return nil, err
	}
	return new(*state), nil
}

// startProvider runs ZITADEL's OpenID provider library on loopback, and returns its issuer.
func startProvider(t *testing.T, accounts accountStore) (string, *providerStorage) {
	store := &providerStorage{Storage: storage.NewStorageWithClients(accounts, map[string]*storage.Client{"fedstore": storage.DeviceClient("fedstore", "s3cr+t")})}
	server := httptest.NewUnstartedServer(nil)
	issuer := "http://" + server.Listener.Addr().String()
	provider, err := op.NewProvider(&op.Config{
		GrantTypeRefreshToken: true,
		DeviceAuthorization:   op.DeviceAuthorizationConfig{Lifetime: testTimeout, PollInterval: time.Second, UserFormPath: "/device", UserCode: op.UserCodeBase20},
	}, store, op.StaticIssuer(issuer), op.WithAllowInsecure())
	require.NoError(t, err)
	server.Config.Handler = provider
	server.Start()
	t.Cleanup(server.Close)
	return issuer, store
}

// signIn runs login and answers its prompt as subject, or declines it if subject is empty. It
// returns the rest of the output.
func (h *harness) signIn(expectedCode int, profileName, siteFile string, provider *providerStorage, subject string) string {
	reader, writer := io.Pipe()
	code := make(chan int, 1)
	go func() {
		code <- cli.Run(h.t.Context(), []string{"--profile", h.getPath(profileName), "login", "--site-file", siteFile}, writer, writer)
		_ = writer.Close()
	}()
	output := bufio.NewReader(reader)
	prompt, _ := output.ReadString('\n')
	_, userCode, found := strings.Cut(strings.TrimSpace(prompt), "confirm the code ")
	require.True(h.t, found, prompt)
	require.Contains(h.t, prompt, "/device?user_code=")
	provider.mutex.Lock()
	var err error
	if subject == "" {
		err = provider.DenyDeviceAuthorization(h.t.Context(), userCode)
	} else {
		err = provider.CompleteDeviceAuthorization(h.t.Context(), userCode, subject)
	}
	provider.mutex.Unlock()
	require.NoError(h.t, err)
	rest, _ := io.ReadAll(output)
	require.Equal(h.t, expectedCode, <-code, "%s", rest)
	return string(rest)
}

// startSiteWithProvider returns the path of the site file.
func (h *harness) startSiteWithProvider(issuer, settings string) string {
	h.initializeFederation()
	path := h.getPath("config1", "gateway.toml")
	text, err := os.ReadFile(path)
	require.NoError(h.t, err)
	text = fmt.Appendf(text, "\n[oidc]\nissuer = %q\nclient_id = 'fedstore'\nclient_secret = 's3cr+t'\n%s\n", issuer, settings)
	require.NoError(h.t, os.WriteFile(path, text, 0o600))
	h.serveSite(1, "core", "gateway")
	return h.createToken("site", "export")
}

func TestSignInWithProvider(t *testing.T) {
	h := newHarness(t)
	issuer, provider := startProvider(t, accountStore{"1": {ID: "1", Username: "Alice"}, "2": {ID: "2", Username: "alice"}, "3": {ID: "3", Username: "admin"}})
	siteFile := h.startSiteWithProvider(issuer, "")
	require.Contains(t, h.signIn(3, "alice", siteFile, provider, "1"), "fedstore user add alice")
	h.runCommand(0, "admin1", "user", "add", "alice")
	require.Contains(t, h.signIn(3, "alice", siteFile, provider, ""), "declined")
	require.Contains(t, h.signIn(0, "alice", siteFile, provider, "1"), "alice@site1")
	h.runCommand(0, "alice", "project", "create", "after-sign-in")
	h.signIn(0, "laptop", siteFile, provider, "1")

	require.Contains(t, h.signIn(3, "successor", siteFile, provider, "2"), "another account")
	require.Contains(t, h.signIn(2, "successor", siteFile, provider, "3"), "reserved")
	h.runCommand(0, "admin1", "user", "disable", "alice")
	require.Contains(t, h.signIn(3, "successor", siteFile, provider, "1"), "disabled")
	require.Contains(t, h.runCommand(2, "successor", "login", "--token-file", siteFile), "--site-file")
}

func TestNameIsNeverTakenOver(t *testing.T) {
	h := newHarness(t)
	issuer, provider := startProvider(t, accountStore{"1": {ID: "1", Username: "alice"}, "2": {ID: "2", Username: "alice"}})
	siteFile := h.startSiteWithProvider(issuer, "create_users = true")
	h.runCommand(0, "token", "login", "--token-file", h.createToken("user", "add", "alice"))
	require.Contains(t, h.signIn(3, "first", siteFile, provider, "1"), "--allow-sign-in")
	h.runCommand(0, "admin1", "user", "add", "alice", "--allow-sign-in")
	h.signIn(0, "first", siteFile, provider, "1")
	h.runCommand(0, "token", "project", "create", "by-token")

	h.runCommand(0, "admin1", "user", "disable", "alice")
	h.runCommand(0, "admin1", "user", "enable", "alice")
	require.Contains(t, h.runCommand(3, "first", "project", "create", "by-predecessor"), "revoked")
	for _, subject := range []string{"1", "2"} {
		require.Contains(t, h.signIn(3, "second", siteFile, provider, subject), "exists without an account")
	}
	h.runCommand(0, "admin1", "user", "add", "alice", "--allow-sign-in")
	h.signIn(0, "again", siteFile, provider, "1")
	require.Contains(t, h.signIn(3, "second", siteFile, provider, "2"), "another account")
	h.runCommand(0, "admin1", "user", "add", "alice", "--allow-sign-in")
	h.signIn(0, "second", siteFile, provider, "2")
	require.Contains(t, h.runCommand(3, "again", "project", "create", "by-predecessor"), "revoked")
	h.runCommand(0, "second", "project", "create", "by-successor")
}

func TestRenewalAsksTheProvider(t *testing.T) {
	h := newHarness(t)
	issuer, provider := startProvider(t, accountStore{"1": {ID: "1", Username: "alice"}})
	h.signIn(0, "alice", h.startSiteWithProvider(issuer, "create_users = true"), provider, "1")
	for range 2 { // The provider replaces the refresh token each time.
		h.expireCertificate("alice")
		h.runCommand(0, "alice", "ls")
	}
	provider.hasEndedSessions.Store(true)
	h.expireCertificate("alice")
	require.Contains(t, h.runCommand(3, "alice", "ls"), "sign in again")
}

func TestSignInByEmailCreatesUsers(t *testing.T) {
	h := newHarness(t)
	issuer, provider := startProvider(t, accountStore{
		"1": {ID: "1", Email: "J.Doe@North.example", EmailVerified: true},
		"2": {ID: "2", Email: "guest@south.example", EmailVerified: true},
		"3": {ID: "3", Email: "unverified@north.example"},
		"4": {ID: "4", Email: "\u212aim@north.example", EmailVerified: true},
	})
	siteFile := h.startSiteWithProvider(issuer, "username_claim = 'email'\nuser_domain = 'north.example'\ncreate_users = true")
	require.Contains(t, h.signIn(0, "doe", siteFile, provider, "1"), "j.doe@site1")
	require.Contains(t, h.signIn(3, "other", siteFile, provider, "2"), "oidc.user_domain")
	require.Contains(t, h.signIn(3, "other", siteFile, provider, "3"), "not verified")
	require.Contains(t, h.signIn(3, "other", siteFile, provider, "4"), "lowercase letters")
	require.Equal(t, "j.doe@site1\n", h.runCommand(0, "admin1", "user", "list"))
}

func TestSignInWithoutProvider(t *testing.T) {
	h := newHarness(t)
	h.initializeFederation()
	h.serveSite(1, "core", "gateway")
	require.Contains(t, h.runCommand(3, "alice", "login", "--site-file", h.createToken("site", "export")), "no identity provider")
}

func TestOutageOfTheTokenEndpointEndsLoginAtItsTimeout(t *testing.T) {
	h := newHarness(t)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	var codeCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("Content-Type", "application/json")
		switch request.URL.Path {
		case "/token":
			http.Error(response, "maintenance", http.StatusServiceUnavailable)
		case "/device":
			if codeCount.Add(1) > 1 {
				cancel()
			}
			fmt.Fprint(response, `{"device_code": "code", "user_code": "code", "interval": 1}`)
		default:
			fmt.Fprintf(response, `{"issuer": "%[1]s", "device_authorization_endpoint": "%[1]s/device", "token_endpoint": "%[1]s/token"}`, "http://"+request.Host)
		}
	}))
	defer server.Close()
	arguments := []string{"--profile", h.getPath("alice"), "login", "--site-file", h.startSiteWithProvider(server.URL, ""), "--timeout", "3s"}
	var output strings.Builder
	require.Equal(t, 4, cli.Run(ctx, arguments, &output, &output), "%s", &output)
	require.NoError(t, ctx.Err(), "%s", &output)
}
