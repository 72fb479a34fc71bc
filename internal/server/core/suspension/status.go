package suspension

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/region"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
)

// maxPagePathCount keeps a page of the longest paths at 1 MiB.
const maxPagePathCount = 256

func (s *service) GetRestoreStatus(
	request *pb.RestoreStatusRequest, stream grpc.ServerStreamingServer[pb.RestoreStatus],
) error {
	roles := []principal.Role{principal.RoleAdmin}
	if request.Owners == nil {
		roles = append(roles, principal.RoleUser)
	}
	caller, err := transport.RequirePeer(stream.Context(), roles...)
	if err := cmp.Or(err, validateOwners(request.GetOwners())); err != nil {
		return err
	}
	if err := s.waitLinearizable(stream.Context(), raftgroup.Access); err != nil {
		return err
	}
	parts, err := s.readStatus(caller, request)
	for i := 0; i < len(parts) && err == nil; i++ {
		err = stream.Send(parts[i])
	}
	return err
}

func (s *service) readStatus(caller principal.Principal, request *pb.RestoreStatusRequest) ([]*pb.RestoreStatus, error) {
	view := s.replica.OpenView(raftgroup.Access)
	defer view.Close()
	registry, err := membership.GetRegistry(view)
	if err != nil {
		return nil, err
	}
	first, site := &pb.RestoreStatus{History: registry.History}, membership.FindSite(registry, caller.Site)
	for _, site := range registry.Sites {
		if site.IsSuspended && !site.Expelled && !membership.HasLeft(site) {
			first.SuspendedSites = append(first.SuspendedSites, site.Name)
		}
	}
	slices.Sort(first.SuspendedSites)
	var list []*sharing.Access
	switch {
	case caller.Role == principal.RoleUser:
		if list, err = listOwnedNames(view, registry, caller); err == nil {
			first.UnscannedCollections, err = s.listUnscannedCollections(view, registry.History, caller.GetAddress())
		}
	case request.Owners != nil:
		if err = principal.VerifySiteConfirmed(site, caller); err == nil {
			list, err = sharing.ListAbsentOwnerNames(view, registry, *request.Owners, s.replica.GetUnixNanos())
		}
	default:
		err = describeSite(view, site, first)
	}
	parts := []*pb.RestoreStatus{first}
	for i := 0; i < len(list) && err == nil; i++ {
		var part *pb.RestoreStatus
		part, err = describeName(view, registry, list[i], caller.Role == principal.RoleUser)
		parts = append(parts, part)
	}
	return parts, err
}

// listOwnedNames returns the suspended names of user.
func listOwnedNames(view kv.Reader, registry *pb.SiteRegistry, user principal.Principal) (owned []*sharing.Access, _ error) {
	err := cmp.Or(principal.VerifySiteConfirmed(membership.FindSite(registry, user.Site), user),
		membership.VerifyAccess(view, user, user.GetAddress()))
	if err != nil {
		return nil, err
	}
	list, err := sharing.ListDirectAccess(view, user.GetAddress())
	if err != nil {
		return nil, err
	}
	for _, access := range list {
		if isSuspended, err := sharing.IsSuspended(view, registry.History, access.GetID()); err != nil {
			return nil, err
		} else if isSuspended && access.Role == sharing.RoleOwner {
			owned = append(owned, access)
		}
	}
	return owned, nil
}

// describeSite fills the fields of status that are for the administrators of site.
func describeSite(view kv.Reader, site *pb.Site, status *pb.RestoreStatus) error {
	status.NameCounts = map[string]uint32{}
	err := sharing.ScanSuspendedNames(view, status.History, func(access *sharing.Access) error {
		status.NameCounts[access.GetOwner()]++
		return nil
	})
	if err != nil || !site.GetIsSuspended() {
		return err
	}
	status.Revocations = site.Revocations
	if status.GuestPolicy, err = sharing.GetSiteGuestPolicy(view, site.Name); err != nil {
		return err
	}
	if status.Agents, err = membership.ListPublishers(view, site.Name); err != nil {
		return err
	}
	return membership.ScanUsers(view, site.Name, func(user *pb.User) error {
		status.Users = append(status.Users, &pb.User{Address: user.Address, Disabled: user.Disabled})
		return nil
	})
}

// describeName gives only the name and its owner unless isForOwner.
func describeName(view kv.Reader, registry *pb.SiteRegistry, access *sharing.Access, isForOwner bool) (_ *pb.RestoreStatus, err error) {
	collection, project := access.Collection, access.Project
	switch {
	case access.Group != nil:
		status := &pb.RestoreStatus{Group: access.Group}
		if isForOwner {
			status.Grants, err = sharing.ListGrants(view, access.GetID())
		}
		return status, err
	case !isForOwner && project != nil:
		return &pb.RestoreStatus{Project: &pb.Project{Name: project.Name, Owner: project.Owner}}, nil
	case !isForOwner:
		redacted := &pb.Collection{Name: collection.Name, Owner: collection.Owner}
		return &pb.RestoreStatus{Collection: &pb.SuspendedCollection{Collection: redacted}}, nil
	case project != nil:
		project.Grants, err = sharing.ListGrants(view, project.Id)
		description, descriptionErr := sharing.GetDescription(view, project.Id)
		return &pb.RestoreStatus{Project: project, IsListed: description.Listed}, cmp.Or(err, descriptionErr)
	}
	publisher, err := membership.GetPublisher(view, collection.AgentSite, collection.AgentName)
	if err != nil && errcode.Get(err) != errcode.NotFound {
		return nil, err
	}
	suspended := &pb.SuspendedCollection{Collection: collection, HasAgent: publisher.GetOwner() == collection.Owner}
	// Some region of a site lacks a site of the collection's region.
	suspended.MayBeNarrowed = slices.ContainsFunc(registry.Sites, func(site *pb.Site) bool {
		return slices.ContainsFunc(site.Regions, func(other string) bool {
			return !region.IsInside(registry.Sites, collection.Region, other)
		})
	})
	if publisher != nil && !suspended.HasAgent {
		isGone, err := sharing.IsUserGone(view, registry, publisher.Owner)
		if err != nil {
			return nil, err
		}
		suspended.HasFormerAgent = !isGone
	}
	grants, err := sharing.ListGrants(view, collection.Id)
	policy, policyErr := sharing.GetCollectionGuestPolicy(view, collection.Id)
	return &pb.RestoreStatus{Collection: suspended, Grants: grants, GuestPolicy: policy}, cmp.Or(err, policyErr)
}

func (s *service) DescribeCollection(
	request *pb.DescribeCollectionRequest, stream grpc.ServerStreamingServer[pb.CollectionDetails],
) error {
	ctx := stream.Context()
	user, err := transport.RequirePeer(ctx, principal.RoleUser)
	if err := cmp.Or(err, names.ValidateName(request.Collection)); err != nil {
		return err
	}
	if err := s.waitLinearizable(ctx, raftgroup.Access, raftgroup.Durability); err != nil {
		return err
	}
	access := s.replica.GetReader(raftgroup.Access)
	collection, err := sharing.GetOwnedCollection(access, user.GetAddress(), request.Collection)
	if err := cmp.Or(membership.VerifyAccess(access, user, user.GetAddress()), err); err != nil {
		return err
	}
	if err := s.sendRegionRules(collection, stream.Send); err != nil {
		return err
	}
	projects, err := sharing.ListProjects(access, func(project *pb.Project) bool {
		return slices.Contains(project.CollectionIds, collection.Id)
	})
	if err != nil {
		return err
	}
	for _, project := range projects {
		tags, err := sharing.ListTags(access, project.Id)
		if err != nil {
			return err
		}
		for _, tag := range append([]*pb.Tag{nil}, tags...) {
			if err := s.sendSharedFiles(ctx, project, tag, collection.Id, request.MaxFileCount, stream.Send); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *service) sendRegionRules(collection *pb.Collection, send func(*pb.CollectionDetails) error) error {
	for firstPath := []byte(nil); ; {
		rules, err := contentstate.ListRegionRules(s.replica.GetReader(raftgroup.Durability), collection.Id, firstPath)
		if err != nil {
			return err
		}
		page := &pb.CollectionDetails{}
		for _, rule := range rules.Rules {
			region := cmp.Or(rule.Rule.PendingRegion, rule.Rule.Region)
			page.Regions = append(page.Regions, &pb.PathRegion{Path: rule.Path, Region: region})
		}
		if err := send(page); err != nil || len(rules.NextPath) == 0 {
			return err
		}
		firstPath = rules.NextPath
	}
}

// sendSharedFiles sends the items of a collection in tag or, if that is nil, in the current version of project.
func (s *service) sendSharedFiles(
	ctx context.Context, project *pb.Project, tag *pb.Tag, collectionID, maxFileCount uint64,
	send func(*pb.CollectionDetails) error,
) error {
	name, fileCount := names.JoinTaggedName(project.Name, tag.GetName()), uint64(0)
	page := &pb.CollectionDetails{SharedThrough: name}
	err := s.scanItems(ctx, project, itemSet{sharing.GetView(project, tag), collectionID}, func(path []byte) (err error) {
		if fileCount++; maxFileCount != 0 && fileCount > maxFileCount {
			page.IsTruncated = true
			return kv.ErrStopScan
		}
		if len(page.Paths) == maxPagePathCount {
			err, page = send(page), &pb.CollectionDetails{SharedThrough: name}
		}
		page.Paths = append(page.Paths, bytes.Clone(path))
		return err
	})
	if err != nil {
		return err
	}
	return send(page)
}
