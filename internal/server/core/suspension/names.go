package suspension

import (
	"context"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/index"
)

// nameCheck is one check of the references of a call. What does not exist is left to the handler.
type nameCheck struct {
	*service
	*call
	reader  kv.Reader
	history *pb.History
	// user is NAME@SITE of the user as whom the subject acts.
	user string
}

func (n *nameCheck) checkReferences(ctx context.Context) error {
	if len(n.collectionIDs) == 0 && !slices.ContainsFunc(n.names, n.mayBeSuspended) {
		return nil
	}
	if n.user = n.subject.GetAddress(); n.subject.Role == principal.RoleAgent {
		publisher, err := membership.GetPublisher(n.reader, n.subject.Site, n.subject.Name)
		if err != nil {
			return err
		}
		n.user = publisher.Owner
	}
	var project *pb.Project
	var tagName string
	var collections []*pb.Collection
	for _, taggedName := range n.names {
		name, tag, _ := names.ParseTaggedName(taggedName) // The handler reports an invalid name.
		access, err := sharing.FindAccess(n.reader, n.user, name)
		switch {
		case access == nil || err != nil:
		case access.Group != nil:
			err = n.checkName(access)
		case access.Project != nil:
			project, tagName, err = access.Project, tag, n.checkName(access)
		default:
			collections, err = append(collections, access.Collection), n.checkScanned(access)
		}
		if err != nil {
			return err
		}
	}
	ids := slices.Clone(n.collectionIDs)
	for _, collection := range collections {
		ids = append(ids, collection.Id)
	}
	isWholeProject := len(ids)+len(n.stripeIDs) == 0
	for _, stripeID := range n.stripeIDs {
		stripe, err := stripestate.GetStripeWithoutHashes(n.replica.GetReader(raftgroup.Durability), stripeID)
		if err != nil {
			return err
		}
		// The handler may still find a stripe that this replica lacks.
		ids, isWholeProject = append(ids, stripe.GetCollectionId()), isWholeProject || stripe == nil
	}
	for _, id := range slices.Compact(ids) {
		if err := n.checkCollection(id, project); err != nil {
			return err
		}
	}
	if project == nil || !isWholeProject || n.exemptions&ignoresItems != 0 {
		return nil
	}
	return n.checkItems(ctx, project, tagName)
}

// mayBeSuspended spares the lookups of a confirmed name any read of the replica.
func (n *nameCheck) mayBeSuspended(taggedName string) bool {
	name, _, _ := names.ParseTaggedName(taggedName)
	if _, isConfirmed := n.confirmedNames.Load(name); isConfirmed {
		return false
	}
	access, err := sharing.FindAccess(n.reader, "", name)
	if access == nil || err != nil {
		return true
	}
	for _, id := range append(access.Project.GetCollectionIds(), access.GetID()) {
		if isSuspended, err := sharing.IsSuspended(n.reader, n.history, id); isSuspended || err != nil {
			return true
		}
	}
	if isAwaiting, err := n.isAwaitingScan(access.Collection); isAwaiting || err != nil {
		return true
	}
	n.confirmedNames.Store(name, nil)
	return false
}

// isAwaitingScan reports whether the confirmation of collection, which may be nil, waits for a scan that has not ended.
func (n *nameCheck) isAwaitingScan(collection *pb.Collection) (bool, error) {
	if collection == nil {
		return false, nil
	}
	if awaitsScan, err := sharing.AwaitsScan(n.reader, n.history, collection.Id); !awaitsScan || err != nil {
		return false, err
	}
	pending, err := index.FindPendingScan(n.replica.GetReader(raftgroup.GetIndexID(collection.Shard)), collection)
	return pending != pb.PendingScan_PENDING_SCAN_NONE, err
}

// checkScanned refuses the grantees of a collection whose index may still have files that were deleted or excluded.
func (n *nameCheck) checkScanned(access *sharing.Access) error {
	if access.Role == sharing.RoleNone || access.Role == sharing.RoleOwner || access.Collection.Unpublished {
		return nil
	}
	if isAwaiting, err := n.isAwaitingScan(access.Collection); !isAwaiting || err != nil {
		return err
	}
	return errcode.New(errcode.Unavailable, "collection %q has not been scanned since the metadata was restored; if this lasts, "+
		"its owner %s must run 'fedstore publish', or 'fedstore restore confirm %[1]s --without-agent'", access.Name, access.GetOwner())
}

func (n *nameCheck) isRefused(id uint64, owner string) (bool, error) {
	if owner == n.user && n.exemptions&servesOwner != 0 {
		return false, nil
	}
	return sharing.IsSuspended(n.reader, n.history, id)
}

// checkName checks a project or a group.
func (n *nameCheck) checkName(access *sharing.Access) error {
	if isRefused, err := n.isRefused(access.GetID(), access.GetOwner()); err != nil || !isRefused {
		return err
	}
	if access.Role == sharing.RoleNone {
		return sharing.NewHiddenNameError(n.user, access.Name)
	}
	return sharing.NewSuspendedError(access.GetKind(), access.Name, access.GetOwner())
}

// checkCollection tells an outsider nothing about the collection with id. project is that of the request, or nil.
func (n *nameCheck) checkCollection(id uint64, project *pb.Project) error {
	if isSuspended, err := sharing.IsSuspended(n.reader, n.history, id); err != nil || !isSuspended {
		return err
	}
	collection, err := sharing.GetCollection(n.reader, id)
	if errcode.Get(err) == errcode.NotFound {
		return nil
	} else if err != nil {
		return err
	}
	if isRefused, err := n.isRefused(id, collection.Owner); err != nil || !isRefused {
		return err
	}
	switch {
	case slices.Contains(project.GetCollectionIds(), id):
		_, err = sharing.GetAccess(n.reader, n.user, project.Name)
	case collection.Owner == n.user || slices.Contains(n.names, collection.Name):
		_, err = sharing.GetAccess(n.reader, n.user, collection.Name)
	default:
		err = errcode.New(errcode.Denied, "collection %d is not shared with %s", id, n.user)
	}
	if err != nil {
		return err
	}
	return sharing.NewSuspendedError("collection", collection.Name, collection.Owner)
}

// checkItems checks each collection that has items within the request's path, so that no result is silently partial.
func (n *nameCheck) checkItems(ctx context.Context, project *pb.Project, tagName string) error {
	ids := project.CollectionIds
	if len(n.path) > 0 {
		name, _ := names.SplitProjectPath(n.path)
		id, err := sharing.GetCollectionID(n.reader, name)
		if err != nil || !slices.Contains(ids, id) {
			return err
		}
		ids = []uint64{id}
	}
	for _, id := range ids {
		refusal := n.checkCollection(id, project)
		if errcode.Get(refusal) == errcode.Denied {
			if isEmpty, err := n.isItemSetEmpty(ctx, project, tagName, id); err != nil {
				return err
			} else if isEmpty {
				continue
			}
		}
		if refusal != nil {
			return refusal
		}
	}
	return nil
}
