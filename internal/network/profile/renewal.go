package profile

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/network/enrollment"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/transport"
)

const (
	// earlyRenewalTimeout is the most that renewing a valid certificate delays a command.
	earlyRenewalTimeout   = time.Second
	expiredRenewalTimeout = 30 * time.Second
)

// renewIfDue renews the certificate of the profile in directory, and fails only if that leaves it expired.
//
// A read-only profile is renewed only after its expiry, because a renewal can use up the refresh token that
// a writable mount of the same profile needs. The new certificate goes to the user's cache, without the key.
func renewIfDue(
	directory string, credentials *identity.Credentials, trust *identity.Trust, proxy transport.Proxy,
) error {
	now, cacheName := time.Now(), fmt.Sprintf("certificate-%x", credentials.GetPublicKey())
	if credentials.GetCertificate().NotAfter.Before(now) {
		loadCachedCertificate(cacheName, credentials)
	}
	certificate, timeout := credentials.GetCertificate(), expiredRenewalTimeout
	isExpired := certificate.NotAfter.Before(now)
	if !isExpired {
		if !certificate.IsRenewalDue(now) || !IsWritable(directory) {
			return nil
		}
		timeout = earlyRenewalTimeout
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	err := enrollment.RenewCertificate(ctx, credentials, statedir.New(directory), trust, proxy)
	if renewed := credentials.GetCertificate(); err != nil && renewed != certificate {
		_, _ = writeCacheFile(cacheName, renewed.Raw) // Without it, the next command renews again.
	} else if err != nil && isExpired {
		return fmt.Errorf("renew the expired certificate of %s: %w", certificate.Principal, err)
	}
	return nil
}

// loadCachedCertificate installs the cached certificate if there is one that expires later.
func loadCachedCertificate(cacheName string, credentials *identity.Credentials) {
	path, err := getCachePath(cacheName)
	if err != nil {
		return
	}
	encoded, _ := os.ReadFile(path)
	cached, err := identity.ParseCertificate(encoded)
	if err == nil && cached.NotAfter.After(credentials.GetCertificate().NotAfter) {
		_ = credentials.SetCertificate(encoded) // It refuses the certificate of another key or principal.
	}
}
