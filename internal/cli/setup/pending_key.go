package setup

import (
	"context"
	"crypto/ed25519"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/statedir"
	"github.com/fedstore/fedstore/internal/network/config"
	"github.com/fedstore/fedstore/internal/network/enrollment"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/profile"
)

// pendingKeyFile holds the key of a login or an enrolment that has not completed. The core recognizes a repeated
// request by its key.
const pendingKeyFile = "pending-key"

// loadPendingKey generates and saves the key if state has none.
func loadPendingKey(state *statedir.Store) (ed25519.PrivateKey, error) {
	if seed, err := state.Read(pendingKeyFile); err == nil && len(seed) == ed25519.SeedSize {
		return ed25519.NewKeyFromSeed(seed), nil
	}
	key := identity.NewKey()
	return key, state.Write(pendingKeyFile, key.Seed())
}

// enrollNode has node certified for owner. It can be repeated until completeEnrollment.
func enrollNode(
	ctx context.Context, owner *profile.Profile, node *config.Node, replace bool,
) (_ *identity.Credentials, _ *pb.EnrollmentResponse, err error) {
	// The cached registry may list a gateway that has been revoked since.
	if err := owner.Core.RefreshRegistry(ctx); err != nil {
		return nil, nil, err
	}
	key := identity.NewKey()
	if !replace {
		if key, err = loadPendingKey(statedir.New(node.StateDirectories...)); err != nil {
			return nil, nil, err
		}
	}
	return enrollment.EnrollNode(ctx, owner.Dialer, owner.Trust, node.GetPrincipal(), key, replace)
}

// completeEnrollment is installNode after enrollNode.
func completeEnrollment(
	configPath string, node *config.Node, credentials *identity.Credentials, registry *pb.SiteRegistry,
) error {
	if err := installNode(configPath, node, credentials, registry); err != nil {
		return err
	}
	return node.OpenState().Remove(pendingKeyFile)
}
