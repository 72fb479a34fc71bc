package enrollment

import (
	"context"
	"crypto/ed25519"
	"errors"
	"time"

	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/commandorder"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/retry"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/network/coreclient"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/transport"
)

// maxRegistryDelay exceeds one failover between cores.
const maxRegistryDelay = 4 * time.Second

// JoinSite asks the site that issued token to admit candidate. It can be repeated.
func JoinSite(ctx context.Context, token *Token, candidate *pb.Site, proxy transport.Proxy) (*pb.JoinSiteResponse, error) {
	trust := identity.NewTrust(token.Issuer)
	dialer := transport.NewDialer(nil, trust, proxy)
	defer dialer.Close()
	return pb.NewMembershipClient(coreclient.New(dialer, trust, "")).JoinSite(ctx, token.signJoinRequest(candidate))
}

// EnrollUser redeems token for a certificate of key. It can be repeated with the same key.
func EnrollUser(ctx context.Context, token *Token, key ed25519.PrivateKey, proxy transport.Proxy) (*identity.Credentials, *pb.SiteRegistry, error) {
	trust := identity.NewTrust(token.Issuer)
	dialer := transport.NewDialer(nil, trust, proxy)
	defer dialer.Close()
	site, federationID, publicKey := token.Issuer.Sites[0], token.Issuer.FederationId, key.Public().(ed25519.PublicKey)
	user := principal.Principal{Site: site.Name, Role: principal.RoleUser, Name: token.Name}
	request := &pb.EnrollUserRequest{
		Redemption: &pb.RedeemTokenRequest{
			Name: user.Name, PublicKey: publicKey,
			TokenSignature: ed25519.Sign(token.key, principal.EncodeLoginProof(federationID, user.GetAddress(), publicKey)),
		},
		KeySignature: ed25519.Sign(key, identity.EncodeKeyProof(federationID, user, publicKey)),
	}
	response, err := CallGateway(ctx, dialer, trust, site.Name, pb.NewEnrollmentClient,
		func(client pb.EnrollmentClient) (*pb.EnrollmentResponse, error) {
			return client.EnrollUser(ctx, request)
		})
	if err != nil {
		return nil, nil, err
	}
	credentials, err := identity.NewCredentials(key, response.Certificate)
	return credentials, response.Registry, err
}

// SignIn has key certified for the user who authenticates at the identity provider of the site in
// siteFile. It passes the provider's prompt to showPrompt, and then waits for the user, however
// long that takes. connectTimeout bounds the time before the prompt, and each outage of the provider after it.
func SignIn(ctx context.Context, siteFile *Token, key ed25519.PrivateKey, proxy transport.Proxy, connectTimeout time.Duration, showPrompt func(*pb.SignInPrompt)) (*identity.Credentials, *pb.SiteRegistry, error) {
	trust := identity.NewTrust(siteFile.Issuer)
	dialer := transport.NewDialer(nil, trust, proxy)
	defer dialer.Close()
	site, publicKey := siteFile.Issuer.Sites[0], key.Public().(ed25519.PublicKey)
	proof := identity.EncodeKeyProof(siteFile.Issuer.FederationId, principal.Principal{Site: site.Name, Role: principal.RoleUser}, publicKey)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(connectTimeout, cancel)
	defer timer.Stop()
	var providerOutage string
	response, err := CallGateway(ctx, dialer, trust, site.Name, pb.NewEnrollmentClient,
		func(client pb.EnrollmentClient) (*pb.EnrollmentResponse, error) {
			stream, err := client.SignIn(ctx, &pb.SignInRequest{PublicKey: publicKey, KeySignature: ed25519.Sign(key, proof)})
			var progress *pb.SignInProgress
			for err == nil && progress.GetEnrollment() == nil {
				progress, err = stream.Recv()
				switch step := progress.GetStep().(type) {
				case *pb.SignInProgress_Prompt:
					timer.Stop()
					defer timer.Reset(connectTimeout) // for another attempt
					providerOutage = ""
					showPrompt(step.Prompt)
				case *pb.SignInProgress_ProviderOutage:
					if step.ProviderOutage == "" {
						timer.Stop()
					} else if providerOutage == "" {
						timer.Reset(connectTimeout)
					}
					providerOutage = step.ProviderOutage
				}
			}
			return progress.GetEnrollment(), err
		})
	if errcode.Get(err) == errcode.Unavailable && providerOutage != "" {
		return nil, nil, errcode.New(errcode.Unavailable, "%s", providerOutage)
	} else if err != nil {
		return nil, nil, err
	}
	credentials, err := identity.NewCredentials(key, response.Certificate)
	return credentials, response.Registry, err
}

// EnrollNode has key certified as node. dialer acts for the user who will own
// an agent, or for the administrator of the site of a store or gateway. A name that is in use needs replace.
func EnrollNode(
	ctx context.Context, dialer *transport.Dialer, trust *identity.Trust, node principal.Principal,
	key ed25519.PrivateKey, replace bool,
) (*identity.Credentials, *pb.EnrollmentResponse, error) {
	publicKey := key.Public().(ed25519.PublicKey)
	request := &pb.EnrollNodeRequest{
		Role: string(node.Role), Name: node.Name, PublicKey: publicKey, Replace: replace,
		KeySignature: ed25519.Sign(key, identity.EncodeKeyProof(trust.GetRegistry().FederationId, node, publicKey)),
	}
	ctx = commandorder.BeginCommand(ctx)
	response, err := CallGateway(ctx, dialer, trust, node.Site, pb.NewEnrollmentClient,
		func(client pb.EnrollmentClient) (*pb.EnrollmentResponse, error) {
			return client.EnrollNode(ctx, request)
		})
	if err != nil {
		return nil, nil, err
	}
	credentials, err := identity.NewCredentials(key, response.Certificate)
	return credentials, response, err
}

// RenewCertificate replaces the certificate of credentials, even an expired one, and saves it in
// state. It uses the site's authority if state holds it, and otherwise asks a gateway. If only the
// saving fails, credentials has the new certificate.
func RenewCertificate(ctx context.Context, credentials *identity.Credentials, state *statedir.Store, trust *identity.Trust, proxy transport.Proxy) error {
	principal := credentials.GetPrincipal()
	var certificate []byte
	if authority, err := identity.LoadAuthority(state, principal.Site); err == nil {
		authority.SetClock(&trust.Clock)
		if certificate, err = authority.Issue(principal, credentials.GetPublicKey(), identity.CertificateLifetime); err != nil {
			return err
		}
	} else {
		dialer := transport.NewDialer(credentials, trust, proxy)
		defer dialer.Close()
		defer startRegistryRefresh(ctx, coreclient.New(dialer, trust, principal.Site))()
		response, err := CallGateway(ctx, dialer, trust, principal.Site, pb.NewEnrollmentClient,
			func(client pb.EnrollmentClient) (*pb.EnrollmentResponse, error) {
				return client.RenewCertificate(ctx, &pb.Empty{})
			})
		if err != nil {
			return err
		}
		certificate = response.Certificate
		trust.Update(response.Registry)
	}
	if err := credentials.SetCertificate(certificate); err != nil {
		return err
	}
	return credentials.Save(state)
}

// startRegistryRefresh asks a core which gateways have moved or were revoked. It returns with the answer, or after
// maxRegistryDelay or half the time that ctx has left; the request then continues until stop.
func startRegistryRefresh(ctx context.Context, core *coreclient.Connection) (stop func()) {
	delay := maxRegistryDelay
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		delay = min(delay, time.Until(deadline)/2)
	}
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		_ = core.RefreshRegistry(ctx) // The cores may be waiting for their own renewals.
	}()
	select {
	case <-done:
	case <-time.After(delay):
	}
	return func() {
		cancel()
		<-done
	}
}

// CallGateway tries the gateways that trust lists for site in turn while they are unavailable, until ctx ends.
func CallGateway[Client, Response any](
	ctx context.Context, dialer *transport.Dialer, trust *identity.Trust, site string,
	newClient func(grpc.ClientConnInterface) Client, call func(Client) (*Response, error),
) (*Response, error) {
	return CallSelectedGateway(ctx, dialer, trust, site, func(transport.Target) error { return nil }, newClient, call)
}

// ErrSkipGateway makes CallSelectedGateway omit a gateway without reporting it as the cause of a failure.
var ErrSkipGateway = errors.New("the gateway is not selected")

// CallSelectedGateway is CallGateway, but takes a gateway as unavailable while checkGateway fails.
func CallSelectedGateway[Client, Response any](
	ctx context.Context, dialer *transport.Dialer, trust *identity.Trust, site string, checkGateway func(transport.Target) error,
	newClient func(grpc.ClientConnInterface) Client, call func(Client) (*Response, error),
) (*Response, error) {
	cause := errors.New("no answer")
	for range retry.Default.IterateAttempts(ctx) {
		for _, gateway := range transport.GetGatewayTargets(trust.GetSite(site)) {
			if err := checkGateway(gateway); err != nil {
				if ctx.Err() == nil && !errors.Is(err, ErrSkipGateway) {
					cause = err
				}
				continue
			}
			connection, err := dialer.GetConnection(gateway, "")
			if err != nil {
				return nil, err
			}
			response, err := call(newClient(connection))
			if err == nil || errcode.Get(err) != errcode.Unavailable && ctx.Err() == nil {
				return response, errcode.FromRPC(err)
			}
			if ctx.Err() == nil {
				cause = errors.New(transport.GetRPCMessage(err))
			}
		}
	}
	return nil, errcode.New(errcode.Unavailable, "no gateway of site %s could serve the request: %w", site, cause)
}
