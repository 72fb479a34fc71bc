package gateway

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/server/node"
)

// coreTimeout bounds the core's part of one request.
const coreTimeout = 20 * time.Second

// enrollment implements pb.EnrollmentServer.
type enrollment struct {
	pb.UnimplementedEnrollmentServer
	runtime   *node.Runtime
	authority *identity.Authority
	core      pb.MembershipClient
	provider  *provider // nil without OpenID Connect
	// renewals maps the address of a bound user to its *accountRenewal.
	renewals sync.Map
}

func (e *enrollment) EnrollUser(ctx context.Context, request *pb.EnrollUserRequest) (*pb.EnrollmentResponse, error) {
	redemption := request.GetRedemption()
	user := principal.Principal{Site: e.runtime.Principal.Site, Role: principal.RoleUser, Name: redemption.GetName()}
	if err := principal.ValidateName("user", user.Name); err != nil {
		return nil, err
	}
	if err := e.verifyKeyProof(user, redemption.GetPublicKey(), request.KeySignature); err != nil {
		return nil, err
	}
	// A refusal after the redemption would use up the token.
	if err := e.authority.CheckClock(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, coreTimeout)
	defer cancel()
	record, err := e.core.RedeemToken(ctx, redemption)
	if err != nil {
		return nil, err
	}
	if err := e.setGeneration(ctx, &user, record.Version); err != nil {
		return nil, err
	}
	return e.issueCertificate(ctx, user, redemption.PublicKey)
}

// enrollingRoles maps the role of a new node to the role that may enrol it.
var enrollingRoles = map[principal.Role]principal.Role{
	principal.RoleAgent: principal.RoleUser, principal.RoleStore: principal.RoleAdmin, principal.RoleGateway: principal.RoleAdmin,
}

func (e *enrollment) EnrollNode(ctx context.Context, request *pb.EnrollNodeRequest) (*pb.EnrollmentResponse, error) {
	enrolled := principal.Principal{Site: e.runtime.Principal.Site, Role: principal.Role(request.Role), Name: request.Name}
	if enrollingRoles[enrolled.Role] == "" {
		return nil, errcode.New(errcode.Invalid, "role %.80q is not agent, store or gateway", request.Role)
	}
	caller, err := transport.RequirePeer(ctx, enrollingRoles[enrolled.Role])
	if err != nil {
		return nil, err
	}
	if caller.Site != enrolled.Site {
		return nil, errcode.New(errcode.Denied, "%s cannot enrol a node at site %s", caller, enrolled.Site)
	}
	if err := principal.ValidateName(request.Role, enrolled.Name); err != nil {
		return nil, err
	}
	if enrolled.Role.IsSiteNode() {
		if err := principal.VerifyNotRevoked(e.runtime.Trust.GetSite(enrolled.Site), enrolled); err != nil {
			return nil, err
		}
	}
	if err := e.verifyKeyProof(enrolled, request.PublicKey, request.KeySignature); err != nil {
		return nil, err
	}
	certificate, _ := transport.GetUnverifiedCertificate(ctx) // RequirePeer has verified it.
	inheritsExpiry, err := e.checkEnrollingAccount(ctx, certificate)
	if err != nil {
		return nil, err
	}
	if err := e.registerNode(ctx, caller, request, &enrolled); err != nil {
		return nil, err
	}
	if inheritsExpiry {
		return e.issueCertificateUntil(enrolled, request.PublicKey, certificate.NotAfter)
	}
	response, err := e.issueCertificate(ctx, enrolled, request.PublicKey)
	if err == nil && enrolled.Role == principal.RoleGateway {
		response.AuthoritySeed = e.authority.GetSeed()
	}
	return response, err
}

// registerNode records an enrolment by caller, and sets the generation of enrolled.
func (e *enrollment) registerNode(
	ctx context.Context, caller principal.Principal, request *pb.EnrollNodeRequest, enrolled *principal.Principal,
) error {
	ctx, cancel := context.WithTimeout(ctx, coreTimeout)
	defer cancel()
	record, err := pb.NewInstancesClient(e.runtime.Core).RegisterNode(ctx, &pb.RegisterNodeRequest{
		Role: request.Role, Name: request.Name, PublicKey: request.PublicKey, Owner: transport.ToSubject(caller),
		Replace: request.Replace,
	})
	if err != nil {
		return err
	}
	return e.setGeneration(ctx, enrolled, record.Generation)
}

// RenewCertificate accepts an expired certificate, so that a machine that was off for months needs
// no operator. It keeps the generation, so a revoked certificate stays revoked. It needs the core
// only for users and agents, so that a site whose nodes have all expired can start. A user who is bound to
// an account at the identity provider, and each agent of that user, also needs that provider's confirmation.
func (e *enrollment) RenewCertificate(ctx context.Context, _ *pb.Empty) (*pb.EnrollmentResponse, error) {
	certificate, err := transport.GetUnverifiedCertificate(ctx)
	if err == nil {
		err = certificate.VerifyIssuer(e.authority.GetCertificate())
	}
	if err != nil {
		return nil, err
	}
	if certificate.NotAfter.Sub(certificate.NotBefore) < identity.CertificateLifetime {
		return nil, errcode.New(errcode.Denied, "the short-lived certificate of %s cannot be renewed", certificate.Principal)
	}
	refreshToken, err := e.confirmAccount(certificate)
	if err == nil && certificate.MayLackLoginIndex() {
		// The core has not seen the certificate, and the cached registry may precede a restore.
		err = cmp.Or(e.runtime.Core.RefreshRegistry(ctx), e.runtime.Trust.VerifyLoginNotLost(certificate))
	}
	if err != nil {
		return nil, err
	}
	return e.issueSessionCertificate(ctx, certificate.Principal, certificate.Key, refreshToken)
}

func (e *enrollment) verifyKeyProof(principal principal.Principal, key ed25519.PublicKey, signature []byte) error {
	proof := identity.EncodeKeyProof(e.runtime.Trust.GetRegistry().FederationId, principal, key)
	if len(key) != ed25519.PublicKeySize || !ed25519.Verify(key, proof, signature) {
		return errcode.New(errcode.Denied, "the request does not prove possession of the key for %s", principal)
	}
	return nil
}

func (e *enrollment) issueCertificate(
	ctx context.Context, principal principal.Principal, key ed25519.PublicKey,
) (*pb.EnrollmentResponse, error) {
	return e.issueSessionCertificate(ctx, principal, key, "")
}

func (e *enrollment) issueSessionCertificate(
	ctx context.Context, subject principal.Principal, key ed25519.PublicKey, refreshToken string,
) (*pb.EnrollmentResponse, error) {
	certificate, err := e.authority.WithSession(key, refreshToken).Issue(subject, key, identity.CertificateLifetime)
	if err != nil {
		return nil, err
	}
	return e.newResponse(subject, certificate), nil
}

// issueCertificateUntil backdates the certificate, since one with a shorter lifetime cannot be renewed.
func (e *enrollment) issueCertificateUntil(
	subject principal.Principal, key ed25519.PublicKey, notAfter time.Time,
) (*pb.EnrollmentResponse, error) {
	start := notAfter.Add(-identity.CertificateLifetime - identity.MaxClockSkew)
	certificate, err := e.authority.IssueAt(subject, key, start, identity.CertificateLifetime)
	if err != nil {
		return nil, err
	}
	return e.newResponse(subject, certificate), nil
}

func (e *enrollment) newResponse(subject principal.Principal, certificate []byte) *pb.EnrollmentResponse {
	e.runtime.Logger.Info("certificate issued", "principal", subject.String())
	return &pb.EnrollmentResponse{Certificate: certificate, Registry: e.runtime.Trust.GetRegistry()}
}
