package gateway

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

const (
	// signInValidity is how long a sign-in that yields no refresh token lets the user's agents renew.
	signInValidity = time.Hour
	// refusalLifetime limits the requests to the provider, since an expired agent asks every few seconds.
	refusalLifetime = 10 * time.Minute
)

// accountRenewal serializes a gateway's renewals for one user, since the provider may accept a refresh token only once.
type accountRenewal struct {
	mutex sync.Mutex
	// refusedToken is not sent again within refusalLifetime of refusedAt.
	refusedToken string
	refusedAt    time.Time
}

// canStoreSessions reports whether the log keeps each account's newest refresh token. A certificate has only the token
// of its own last renewal.
func (e *enrollment) canStoreSessions() bool {
	return version.Decode(e.runtime.Trust.GetRegistry().GetFederationVersion()) >= version.V3
}

// checkEnrollingAccount keeps a new agent from outliving the profile of a closed account. The provider confirms a
// certificate that has a refresh token. The agent of a bound user's other certificates inherits their expiry.
func (e *enrollment) checkEnrollingAccount(ctx context.Context, certificate *identity.Certificate) (inheritsExpiry bool, _ error) {
	if certificate.Principal.Role != principal.RoleUser || !e.canStoreSessions() {
		return false, nil
	}
	if e.authority.OpenSession(certificate) != "" {
		_, err := e.confirmAccount(certificate)
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, coreTimeout)
	defer cancel()
	user, err := e.core.GetUser(ctx, &pb.GetUserRequest{Name: certificate.Principal.Name})
	return len(user.GetAccountDigest()) > 0, err
}

// confirmAccount fails unless the user for whom certificate acts, if any, may keep access. It returns the refresh
// token for the next certificate, or "".
func (e *enrollment) confirmAccount(certificate *identity.Certificate) (string, error) {
	subject, request := certificate.Principal, &pb.GetUserRequest{Name: certificate.Principal.Name}
	isAgent := subject.Role == principal.RoleAgent && e.canStoreSessions()
	if isAgent {
		request = &pb.GetUserRequest{AgentName: subject.Name}
	} else if subject.Role != principal.RoleUser {
		return "", nil
	}
	// A rotated token must be stored even if the caller gives up, and not as a part of the caller's command.
	ctx, cancel := context.WithTimeout(context.Background(), coreTimeout+providerTimeout)
	defer cancel()
	user, err := e.core.GetUser(ctx, request)
	if err == nil && !isAgent { // The cores refuse the agent of a disabled user.
		err = membership.VerifyEnabled(user)
	}
	if err != nil || len(user.AccountDigest) == 0 {
		return "", err
	}
	if e.provider == nil {
		return "", errcode.New(errcode.Unavailable, "user %s is bound to an account at an identity provider, "+
			"and the configuration of %s has no [oidc] table", user.Address, e.runtime.Principal)
	}
	entry, _ := e.renewals.LoadOrStore(user.Address, &accountRenewal{})
	renewal := entry.(*accountRenewal)
	renewal.mutex.Lock()
	defer renewal.mutex.Unlock()
	if user, err = e.core.GetUser(ctx, request); err != nil { // The last holder of the mutex may have changed it.
		return "", err
	}
	token, isStored := e.authority.OpenSecret(user.AccountDigest, user.SealedSession)
	if isAgent && isStored && token == "" && time.Since(time.Unix(0, user.SessionTimeNs)) < signInValidity {
		return "", nil
	}
	token, err = e.refreshSession(ctx, renewal, user, token, e.authority.OpenSession(certificate))
	if isAgent {
		return "", err
	}
	return token, err
}

// refreshSession redeems storedToken or else certificateToken, and stores and returns the next token. It requires
// renewal.mutex.
func (e *enrollment) refreshSession(
	ctx context.Context, renewal *accountRenewal, user *pb.User, storedToken, certificateToken string,
) (string, error) {
	if storedToken == renewal.refusedToken && time.Since(renewal.refusedAt) < refusalLifetime {
		storedToken = ""
	}
	token, err := e.provider.refreshSession(ctx, storedToken)
	if errcode.Get(err) == errcode.Denied {
		if storedToken != "" {
			renewal.refusedToken, renewal.refusedAt = storedToken, time.Now()
		}
		token, err = e.provider.refreshSession(ctx, certificateToken)
	}
	if err != nil {
		return "", err
	}
	renewal.refusedToken = ""
	if token != storedToken && e.canStoreSessions() {
		if _, err := e.core.SignInUser(ctx, &pb.SignInUserRequest{
			Name: strings.TrimSuffix(user.Address, "@"+e.runtime.Principal.Site), AccountDigest: user.AccountDigest,
			SealedSession:   e.authority.SealSecret(user.AccountDigest, token),
			ReplacedSession: append([]byte{}, user.SealedSession...),
		}); err != nil {
			e.runtime.Logger.Warn("a rotated refresh token was not stored", "user", user.Address, "error", err)
		}
	}
	return token, nil
}
