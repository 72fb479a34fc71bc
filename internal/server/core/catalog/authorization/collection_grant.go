package authorization

import (
	"bytes"
	"context"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// The grantee of a collection reads its current files, and with snapshots also each version that has a durable copy.
// An exclusion ends that access in the collection's shard, and a release in the durability group, so both are confirmed
// like the access group.

// predictGroups returns the groups that an authorization must confirm if the local state is current, so that it needs
// one round trip.
func predictGroups(r *view.Request, subject principal.Principal, name string, purpose pb.ReadPurpose) []raftgroup.ID {
	groups := []raftgroup.ID{raftgroup.Access}
	if predicted, err := r.Resolutions.ResolveName(subject, name); err == nil && isCollectionGrant(predicted) {
		return append(groups, listGranteeGroups(predicted.Collection, purpose)...)
	}
	return groups
}

func isCollectionGrant(resolved *view.Resolution) bool {
	return resolved.Collection != nil && resolved.Role != sharing.RoleOwner
}

// listGranteeGroups returns the groups that decide which versions of collection a grantee may read for purpose.
func listGranteeGroups(collection *pb.Collection, purpose pb.ReadPurpose) []raftgroup.ID {
	if purpose == pb.ReadPurpose_READ_PURPOSE_ORIGIN {
		return []raftgroup.ID{raftgroup.GetIndexID(collection.Shard)}
	}
	return []raftgroup.ID{raftgroup.GetIndexID(collection.Shard), raftgroup.Durability}
}

// confirmGranteeGroups precedes the first read of an evaluation for a grantee.
func (e *evaluation) confirmGranteeGroups(ctx context.Context) error {
	return e.ConfirmGroups(ctx, listGranteeGroups(e.resolved.Collection, e.purpose)...)
}

// hasCopy reports whether the grantee reads snapshots, and file has a durable copy.
func (e *evaluation) hasCopy(file *pb.FileVersion) (bool, error) {
	if !e.resolved.ReadsSnapshots() || e.purpose == pb.ReadPurpose_READ_PURPOSE_ORIGIN {
		return false, nil
	}
	durableCopy, err := contentstate.GetCopy(e.Replica.GetReader(raftgroup.Durability), e.resolved.Collection.Id, file.Path, file.Hash)
	return durableCopy != nil, err
}

// checkGrantedFile is checkFile for a grantee. Its refusal is the same for a hidden, a changed and an absent file.
func (e *evaluation) checkGrantedFile(ctx context.Context, collection *pb.Collection, file *pb.FileVersion) (*pb.Failure, error) {
	if err := e.confirmGranteeGroups(ctx); err != nil {
		return nil, err
	}
	if isPermitted, err := e.hasCopy(file); isPermitted || err != nil {
		return nil, err
	}
	hash, err := e.findHash(ctx, collection, file.Path)
	if err != nil || hash != nil && bytes.Equal(hash, file.Hash) && !collection.Unpublished {
		return nil, err
	}
	return view.NewRefusal(errcode.Corrupt, "content changed: %q no longer has version %.32x of %.200q", collection.Name, file.Hash, file.Path), nil
}

// scanGranteeCoverage reports whether the grantee may read every record of a stripe. The result is not cached, because
// each scan of the collection can change it.
func (e *evaluation) scanGranteeCoverage(ctx context.Context, collection *pb.Collection, stripeID uint64) (isCovered bool, _ error) {
	if err := e.confirmGranteeGroups(ctx); err != nil {
		return false, err
	}
	manifests := e.Replica.GetReader(raftgroup.Durability)
	if e.resolved.ReadsSnapshots() {
		err := stripestate.ScanPackItems(manifests, stripeID, func(record *pb.PackItem) (err error) {
			isCovered, err = e.hasCopy(record.File)
			if isCovered = isCovered && !record.Abandoned; err == nil && !isCovered {
				return kv.ErrStopScan
			}
			return err
		})
		return isCovered, err
	}
	if collection.Unpublished {
		return false, nil
	}
	entries, err := e.openCursor(ctx, collection)
	if err != nil {
		return false, err
	}
	return scanCoverage(manifests, stripeID, entries)
}
