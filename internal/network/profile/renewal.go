package profile

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/network/enrollment"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/transport"
)

const (
	// earlyRenewalTimeout is the most that renewing a valid certificate delays a command.
	earlyRenewalTimeout   = time.Second
	expiredRenewalTimeout = 30 * time.Second
	// certificateCheckInterval is short, because a machine can resume from suspension after the expiry.
	certificateCheckInterval = 2 * time.Second
	// renewalRetryInterval separates an open profile's attempts while its certificate is not about to expire.
	renewalRetryInterval = 10 * time.Minute
	// expiryMargin is the part of a certificate's validity that allows for clock skew.
	expiryMargin = time.Hour
)

func isExpiring(certificate *identity.Certificate) bool {
	return time.Until(certificate.NotAfter) < expiryMargin
}

// keepCertificateCurrent renews the certificate of an open profile until ctx ends.
func (p *Profile) keepCertificateCurrent(ctx context.Context) {
	lastAttempt := time.Now()
	for timing.Sleep(ctx, certificateCheckInterval) == nil {
		certificate := p.Credentials.GetCertificate()
		isDue := certificate.IsRenewalDue(time.Now()) && time.Since(lastAttempt) >= renewalRetryInterval
		if !isDue && !isExpiring(certificate) {
			continue
		}
		lastAttempt = time.Now()
		if saved, err := identity.LoadCredentials(statedir.New(p.Directory)); err == nil {
			installIfLater(p.Credentials, saved.GetCertificate().Raw) // Another process may have renewed it.
		}
		// After a failure, the profile's calls report the expiry.
		err := renewIfDue(ctx, expiredRenewalTimeout, p.Directory, p.Credentials, p.Trust, p.Dialer.GetProxy())
		if errcode.Get(err) == errcode.Denied {
			_ = timing.Sleep(ctx, expiredRenewalTimeout)
		}
	}
}

// renewIfDue renews the certificate of the profile in directory, and fails only if that leaves it expired.
//
// A read-only profile is renewed only within expiryMargin, because a renewal can use up the refresh token that
// a writable mount of the same profile needs. The new certificate goes to the user's cache, without the key.
func renewIfDue(
	ctx context.Context, timeoutWhileValid time.Duration,
	directory string, credentials *identity.Credentials, trust *identity.Trust, proxy transport.Proxy,
) error {
	now, cacheName := time.Now(), fmt.Sprintf("certificate-%x", credentials.GetPublicKey())
	if isExpiring(credentials.GetCertificate()) {
		loadCachedCertificate(cacheName, credentials)
	}
	certificate, timeout := credentials.GetCertificate(), expiredRenewalTimeout
	isExpired := certificate.NotAfter.Before(now)
	if !isExpired {
		if !certificate.IsRenewalDue(now) || !isExpiring(certificate) && !IsWritable(directory) {
			return nil
		}
		timeout = timeoutWhileValid
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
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
	installIfLater(credentials, encoded)
}

func installIfLater(credentials *identity.Credentials, encoded []byte) {
	certificate, err := identity.ParseCertificate(encoded)
	if err == nil && certificate.NotAfter.After(credentials.GetCertificate().NotAfter) {
		_ = credentials.SetCertificate(encoded) // It refuses the certificate of another key or principal.
	}
}
