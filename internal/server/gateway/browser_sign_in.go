package gateway

import (
	"context"
	"errors"
	"slices"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/server/gateway/console"
)

// browserSignIn implements console.IdentityProvider by the authorization code flow with PKCE.
type browserSignIn struct{ *enrollment }

// useClient calls use with the provider's client, within the bound of the pending sign-ins.
func (b browserSignIn) useClient(
	ctx context.Context, redirectURL string, use func(context.Context, *oidc.Provider, *oauth2.Config) error,
) error {
	if !b.provider.pending.TryAcquire(1) {
		return errcode.New(errcode.Unavailable, "%d sign-ins are already pending", maxPendingSignInCount)
	}
	defer b.provider.pending.Release(1)
	ctx = b.provider.newClientContext(ctx)
	discovered, client, err := b.provider.discoverClient(ctx)
	if err != nil {
		return err
	}
	// A console session is never renewed.
	client.Scopes = slices.DeleteFunc(client.Scopes, func(scope string) bool { return scope == oidc.ScopeOfflineAccess })
	client.RedirectURL = redirectURL
	return use(ctx, discovered, client)
}

func (b browserSignIn) GetAuthorizationURL(ctx context.Context, authorization console.Authorization) (address string, _ error) {
	err := b.useClient(ctx, authorization.RedirectURL, func(_ context.Context, _ *oidc.Provider, client *oauth2.Config) error {
		address = client.AuthCodeURL(authorization.State, oidc.Nonce(authorization.Nonce), oauth2.S256ChallengeOption(authorization.CodeVerifier))
		return nil
	})
	return address, err
}

func (b browserSignIn) RedeemCode(ctx context.Context, authorization console.Authorization, code string) (principal.Principal, error) {
	var authenticated account
	err := b.useClient(ctx, authorization.RedirectURL, func(ctx context.Context, discovered *oidc.Provider, client *oauth2.Config) error {
		token, err := client.Exchange(ctx, code, oauth2.VerifierOption(authorization.CodeVerifier))
		if refusal, isRefusal := errors.AsType[*oauth2.RetrieveError](err); isRefusal && refusal.ErrorCode == "invalid_grant" {
			return errcode.New(errcode.Denied, "the identity provider refuses the code, which may have expired or been used")
		} else if err != nil {
			return b.provider.wrapError(ctx, "redeem the code", err)
		}
		if authenticated, err = b.provider.verifyToken(ctx, discovered, token); err == nil && authenticated.nonce != authorization.Nonce {
			return errcode.New(errcode.Denied, "the ID token has the nonce of another sign-in")
		}
		return err
	})
	if err != nil {
		b.runtime.Logger.Info("sign-in failed", "error", err)
		return principal.Principal{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, coreTimeout)
	defer cancel()
	// The stored session renews the user's agents, and this flow's would end with the browser's at the provider.
	return b.signInAccount(ctx, authenticated, false)
}
