package suspension

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
)

// setDefaultScanWait sets request.AwaitsScan if an agent can scan a collection of request. A collection without grants
// counts too, because its owner may grant it before the scan ends.
func (s *service) setDefaultScanWait(ctx context.Context, request *pb.ConfirmNamesRequest) error {
	user, err := transport.RequirePeer(ctx, principal.RoleUser)
	if err == nil {
		err = s.waitLinearizable(ctx, raftgroup.Access)
	}
	if err != nil {
		return err
	}
	reader := s.replica.GetReader(raftgroup.Access)
	registry, err := membership.GetRegistry(reader)
	if err != nil || version.Decode(registry.GetFederationVersion()) < version.V5 {
		return err
	}
	for _, name := range request.Names {
		access, err := sharing.FindAccess(reader, user.GetAddress(), name)
		if err != nil {
			return err
		}
		if access == nil || access.Collection == nil || access.Collection.Unpublished {
			continue
		}
		publisher, err := membership.GetPublisher(reader, access.Collection.AgentSite, access.Collection.AgentName)
		if err != nil && errcode.Get(err) != errcode.NotFound {
			return err
		}
		if publisher.GetOwner() == access.Collection.Owner {
			request.AwaitsScan = proto.Bool(true)
		}
	}
	return nil
}

// listUnscannedCollections returns pb.RestoreStatus.UnscannedCollections for user.
func (s *service) listUnscannedCollections(view kv.Reader, history *pb.History, user string) (unscanned []string, _ error) {
	list, err := sharing.ListDirectAccess(view, user)
	if err != nil {
		return nil, err
	}
	check := &nameCheck{service: s, reader: view, history: history}
	for _, access := range list {
		if access.Role != sharing.RoleOwner || access.Collection.GetUnpublished() {
			continue
		}
		if isAwaiting, err := check.isAwaitingScan(access.Collection); err != nil {
			return nil, err
		} else if !isAwaiting {
			continue
		}
		if grants, err := sharing.ListGrants(view, access.GetID()); err != nil {
			return nil, err
		} else if len(grants) > 0 {
			unscanned = append(unscanned, access.Name)
		}
	}
	return unscanned, nil
}
