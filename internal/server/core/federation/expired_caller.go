package federation

import (
	"context"

	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// authenticateIgnoringTime is transport.AuthenticatePeer that also accepts a certificate outside its validity period.
func (s *service) authenticateIgnoringTime(ctx context.Context) (principal.Principal, error) {
	caller, err := transport.AuthenticatePeer(ctx)
	if err == nil {
		return caller, nil
	}
	certificate, _ := transport.GetUnverifiedCertificate(ctx)
	if certificate == nil || certificate.VerifyTime(s.runtime.Trust.Clock.GetTime()) == nil {
		return caller, err
	}
	return certificate.Principal, identity.NewTrustIgnoringTime(s.runtime.Trust.GetRegistry()).Verify(ctx, certificate)
}
