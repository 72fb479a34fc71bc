package gateway

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/network/config"
	"github.com/fedstore/fedstore/internal/network/transport"
)

const (
	// maxPendingSignInCount bounds the device flows that poll the provider at once.
	maxPendingSignInCount = 256
	// signInTimeout bounds a flow if the provider allows longer.
	signInTimeout = transport.ConnectionAgeGrace - time.Minute
	// providerTimeout bounds one request to the provider.
	providerTimeout = 20 * time.Second
	// maxProviderClockSkew is how long after its expiry an ID token is accepted.
	maxProviderClockSkew = 15 * time.Minute
)

// provider is the site's OpenID Connect provider. The gateway, not the user's machine, is its
// client, so no token leaves the gateway unless it is sealed.
type provider struct {
	config    *config.OIDC
	transport http.RoundTripper
	pending   *semaphore.Weighted
}

// account is a person whom the provider has authenticated.
type account struct {
	userName     string
	digest       [sha256.Size]byte // of the issuer and subject, which never change
	refreshToken string            // empty if the provider issues none
	nonce        string            // of the ID token
}

func newProvider(configuration *config.OIDC, proxy transport.Proxy) *provider {
	dial := func(ctx context.Context, _, address string) (net.Conn, error) { return proxy.Dial(ctx, address) }
	return &provider{
		config:    configuration,
		transport: &http.Transport{DialContext: dial, IdleConnTimeout: time.Minute},
		pending:   semaphore.NewWeighted(maxPendingSignInCount),
	}
}

func (e *enrollment) SignIn(request *pb.SignInRequest, stream grpc.ServerStreamingServer[pb.SignInProgress]) error {
	user := principal.Principal{Site: e.runtime.Principal.Site, Role: principal.RoleUser}
	if e.provider == nil {
		return errcode.New(errcode.Denied, "site %s has no identity provider; ask its administrator for a token and use --token-file", user.Site)
	}
	if err := e.verifyKeyProof(user, request.PublicKey, request.KeySignature); err != nil {
		return err
	}
	authenticated, err := e.provider.runDeviceFlow(stream.Context(), func(prompt *pb.SignInPrompt) error {
		return stream.Send(&pb.SignInProgress{Step: &pb.SignInProgress_Prompt{Prompt: prompt}})
	}, func(cause string) {
		// A failed Send also ends the stream's context.
		_ = stream.Send(&pb.SignInProgress{Step: &pb.SignInProgress_ProviderOutage{ProviderOutage: cause}})
	})
	if err != nil {
		e.runtime.Logger.Info("sign-in failed", "error", err)
		return err
	}
	ctx, cancel := context.WithTimeout(stream.Context(), coreTimeout)
	defer cancel()
	if user, err = e.signInAccount(ctx, authenticated, e.canStoreSessions()); err != nil {
		return err
	}
	response, err := e.issueSessionCertificate(ctx, user, request.PublicKey, authenticated.refreshToken)
	if err != nil {
		return err
	}
	return stream.Send(&pb.SignInProgress{Step: &pb.SignInProgress_Enrollment{Enrollment: response}})
}

// signInAccount binds or checks the user of an account, and returns that user with the current generation of credentials.
func (e *enrollment) signInAccount(ctx context.Context, authenticated account, storesSession bool) (principal.Principal, error) {
	user := principal.Principal{Site: e.runtime.Principal.Site, Role: principal.RoleUser, Name: authenticated.userName}
	signIn := &pb.SignInUserRequest{
		Name: user.Name, AccountDigest: authenticated.digest[:], Create: e.provider.config.CreateUsers,
	}
	if storesSession {
		signIn.SealedSession = e.authority.SealSecret(signIn.AccountDigest, authenticated.refreshToken)
	}
	record, err := e.core.SignInUser(ctx, signIn)
	if err == nil {
		err = e.setGeneration(ctx, &user, record.Version)
	}
	return user, err
}

// runDeviceFlow authenticates a person as RFC 8628 describes. It reads the provider's metadata
// each time, so the gateway starts, and keys rotate, whatever the provider's state.
func (p *provider) runDeviceFlow(ctx context.Context, sendPrompt func(*pb.SignInPrompt) error, reportOutage func(cause string)) (account, error) {
	if !p.pending.TryAcquire(1) {
		return account{}, errcode.New(errcode.Unavailable, "%d sign-ins are already pending", maxPendingSignInCount)
	}
	defer p.pending.Release(1)
	ctx, cancel := context.WithTimeout(p.newClientContext(ctx), signInTimeout)
	defer cancel()
	discovered, client, err := p.discoverClient(ctx)
	if err != nil {
		return account{}, err
	}
	deviceContext := ctx
	if client.ClientSecret != "" {
		deviceContext = oidc.ClientContext(ctx, &http.Client{Timeout: providerTimeout, Transport: basicAuthentication{p, getOutageDetector(ctx)}})
	}
	device, err := client.DeviceAuth(deviceContext)
	if err != nil {
		return account{}, p.wrapError(ctx, "start the device flow", err)
	}
	if err := sendPrompt(&pb.SignInPrompt{VerificationUrl: cmp.Or(device.VerificationURIComplete, device.VerificationURI), UserCode: device.UserCode}); err != nil {
		return account{}, err
	}
	token, err := p.pollForToken(ctx, client, device, reportOutage)
	var refusal *oauth2.RetrieveError
	switch {
	case errors.As(err, &refusal) && refusal.ErrorCode == "access_denied":
		return account{}, errcode.New(errcode.Denied, "the sign-in was declined at the identity provider")
	case errors.Is(err, context.DeadlineExceeded), refusal != nil && refusal.ErrorCode == "expired_token":
		return account{}, errcode.New(errcode.Denied, "the sign-in was not completed in time; run the command again")
	case err != nil:
		return account{}, p.wrapError(ctx, "poll for the token", err)
	}
	return p.verifyToken(ctx, discovered, token)
}

// pollForToken keeps the code of device, which the user may be typing, while the provider is unavailable. It calls reportOutage
// with the cause of each such failure, and with "" at the next answer.
func (p *provider) pollForToken(ctx context.Context, client *oauth2.Config, device *oauth2.DeviceAuthResponse, reportOutage func(cause string)) (*oauth2.Token, error) {
	if !device.Expiry.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, device.Expiry)
		defer cancel()
	}
	detector := getOutageDetector(ctx)
	defer func() { detector.reportAnswer = nil }()
	for {
		token, err := client.DeviceAccessToken(ctx, device) // It waits for the poll interval first.
		if err == nil || ctx.Err() != nil {
			return token, err
		}
		cause := p.wrapError(ctx, "poll for the token", err)
		if errcode.Get(cause) != errcode.Unavailable {
			return nil, err
		}
		reportOutage(cause.Error())
		detector.reportAnswer = sync.OnceFunc(func() { reportOutage("") })
	}
}

func (p *provider) discoverClient(ctx context.Context) (*oidc.Provider, *oauth2.Config, error) {
	var metadata struct {
		Scopes []string `json:"scopes_supported"`
	}
	discovered, err := oidc.NewProvider(ctx, p.config.Issuer)
	if err == nil {
		err = discovered.Claims(&metadata)
	}
	if err != nil {
		return nil, nil, p.wrapError(ctx, "read the metadata", err)
	}
	client := &oauth2.Config{
		ClientID: p.config.ClientID, ClientSecret: p.config.ClientSecret,
		Endpoint: discovered.Endpoint(), Scopes: []string{oidc.ScopeOpenID, "profile", "email"},
	}
	if slices.Contains(metadata.Scopes, oidc.ScopeOfflineAccess) {
		client.Scopes = append(client.Scopes, oidc.ScopeOfflineAccess)
	}
	// Detecting the style would send every poll twice.
	client.Endpoint.AuthStyle = oauth2.AuthStyleInParams
	if client.ClientSecret != "" {
		client.Endpoint.AuthStyle = oauth2.AuthStyleInHeader
	}
	return discovered, client, nil
}

// refreshSession asks the provider whether the account of refreshToken is still valid, and returns the
// token for the next time.
func (p *provider) refreshSession(ctx context.Context, refreshToken string) (string, error) {
	refusal := errcode.New(errcode.Denied, "the identity provider does not confirm the account; "+
		"sign in again with 'fedstore login --site-file FILE --replace'")
	if refreshToken == "" {
		return "", refusal
	}
	ctx = p.newClientContext(ctx)
	_, client, err := p.discoverClient(ctx)
	if err != nil {
		return "", err
	}
	token, err := client.TokenSource(ctx, &oauth2.Token{RefreshToken: refreshToken}).Token()
	if answer, isAnswer := errors.AsType[*oauth2.RetrieveError](err); isAnswer && answer.ErrorCode == "invalid_grant" {
		return "", refusal
	} else if err != nil {
		return "", p.wrapError(ctx, "refresh the session", err)
	}
	return token.RefreshToken, nil
}

func (p *provider) verifyToken(ctx context.Context, discovered *oidc.Provider, token *oauth2.Token) (account, error) {
	encoded, _ := token.Extra("id_token").(string)
	verifier := discovered.VerifierContext(ctx, &oidc.Config{ClientID: p.config.ClientID, SkipExpiryCheck: true}) // Its leeway is too short.
	idToken, err := verifier.Verify(ctx, encoded)
	if err == nil && (time.Since(idToken.Expiry) > maxProviderClockSkew || idToken.Subject == "") {
		err = fmt.Errorf("it has no subject, or expired at %s", idToken.Expiry)
	}
	var claims map[string]any
	if err == nil {
		err = idToken.Claims(&claims)
	}
	if err != nil {
		return account{}, p.wrapError(ctx, "verify the ID token", err)
	}
	// A provider may reveal the profile only at its userinfo endpoint.
	if claims[p.getUsernameClaim()] == nil && discovered.UserInfoEndpoint() != "" {
		info, err := discovered.UserInfo(ctx, oauth2.StaticTokenSource(token))
		if err == nil && info.Subject != idToken.Subject {
			err = errors.New("its subject differs from that of the ID token")
		}
		if err == nil {
			err = info.Claims(&claims)
		}
		if err != nil {
			return account{}, p.wrapError(ctx, "read the user's profile", err)
		}
	}
	userName, err := p.getUserName(claims)
	digest := sha256.Sum256(fmt.Appendf(nil, "%x %x", idToken.Issuer, idToken.Subject))
	return account{userName: userName, digest: digest, refreshToken: token.RefreshToken, nonce: idToken.Nonce}, err
}

func (p *provider) getUsernameClaim() string {
	return cmp.Or(p.config.UsernameClaim, "preferred_username")
}

func (p *provider) getUserName(claims map[string]any) (string, error) {
	claim := p.getUsernameClaim()
	value, _ := claims[claim].(string)
	if claim == "email" && claims["email_verified"] != true {
		return "", errcode.New(errcode.Denied, "the identity provider has not verified the address %.200q", value)
	}
	name, domain, _ := strings.Cut(strings.Map(toLowerASCII, value), "@")
	if domain != strings.ToLower(p.config.UserDomain) {
		return "", errcode.New(errcode.Denied, "claim %s is %.200q, and the gateway's oidc.user_domain is %q", claim, value, p.config.UserDomain)
	}
	if err := principal.ValidateName("user", name); err != nil {
		return "", errcode.New(errcode.Denied, "claim %s: %w", claim, err)
	}
	return name, nil
}

// toLowerASCII leaves other letters alone: Unicode would turn the Kelvin sign into a "k".
func toLowerASCII(c rune) rune {
	if c >= 'A' && c <= 'Z' {
		return c - 'A' + 'a'
	}
	return c
}

// wrapError makes a network failure, and the statuses 429 and 5xx, errcode.Unavailable. Any other is a misconfiguration.
func (p *provider) wrapError(ctx context.Context, action string, err error) error {
	code := errcode.Other
	if networkError := new(*url.Error); errors.As(err, networkError) || getOutageDetector(ctx).isUnavailable.Load() {
		code = errcode.Unavailable
	}
	return errcode.New(code, "identity provider %s: %s: %.500s", p.config.Issuer, action, err.Error())
}

// basicAuthentication adds the client's credentials, which package oauth2 omits from the device
// authorization request.
type basicAuthentication struct {
	provider  *provider
	transport http.RoundTripper
}

func (b basicAuthentication) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Response == nil { // A redirection gets no credentials.
		request = request.Clone(request.Context())
		request.SetBasicAuth(url.QueryEscape(b.provider.config.ClientID), url.QueryEscape(b.provider.config.ClientSecret))
	}
	return b.transport.RoundTrip(request)
}
