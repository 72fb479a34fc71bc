package authorization

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/server/core/catalog/linktargets"
	"github.com/fedstore/fedstore/internal/server/core/catalog/listing"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/access/sharing"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/index"
)

// These bound the work of one call. They are eight full stripes of files, and 4 TiB of stripes.
const (
	maxAuthorizeFileCount   = 1 << 16
	maxAuthorizeStripeCount = 1 << 12
)

// purposes gives the one role that serves each kind of read, and its action in the audit log.
var purposes = map[pb.ReadPurpose]struct {
	role   principal.Role
	action string
}{
	pb.ReadPurpose_READ_PURPOSE_ORIGIN:    {principal.RoleAgent, view.ActionReadOrigin},
	pb.ReadPurpose_READ_PURPOSE_FRAGMENTS: {principal.RoleStore, view.ActionReadFragments},
	pb.ReadPurpose_READ_PURPOSE_KEYS:      {principal.RoleGateway, view.ActionReadKeys},
}

func (s *Service) Authorize(ctx context.Context, message *pb.AuthorizeRequest) (*pb.AuthorizeResponse, error) {
	purpose, isKnown := purposes[message.Purpose]
	if !isKnown {
		return nil, errcode.New(errcode.Invalid, "read purpose %d is unknown", message.Purpose)
	}
	return view.ServeUnary(ctx, s.core, message, s.serveAuthorize, pb.CatalogClient.Authorize, purpose.role)
}

func (s *Service) serveAuthorize(ctx context.Context, r *view.Request, message *pb.AuthorizeRequest) (*pb.AuthorizeResponse, error) {
	// Key ranges stand for thousands of files, whose second evaluation would cost more than the round trip that it saves.
	if len(message.KeyRanges) == 0 {
		defer r.PredictRecord(func(predicting *view.Request) { _, _ = s.authorizeRead(ctx, predicting, message) })()
	}
	return s.authorizeRead(ctx, r, message)
}

func validateAuthorizeRequest(message *pb.AuthorizeRequest) error {
	fileCount, stripeCount := len(message.Files), len(message.StripeIds)
	switch {
	case fileCount > maxAuthorizeFileCount || stripeCount > maxAuthorizeStripeCount:
		return errcode.New(errcode.Invalid, "authorization has %d files and %d stripes, expected at most %d and %d",
			fileCount, stripeCount, maxAuthorizeFileCount, maxAuthorizeStripeCount)
	case message.Purpose == pb.ReadPurpose_READ_PURPOSE_FRAGMENTS && (fileCount != 1 || stripeCount != 1):
		return errcode.New(errcode.Invalid, "authorization of fragments has %d files and %d stripes, expected one of each", fileCount, stripeCount)
	case !areDisjointRanges(message.KeyRanges):
		return errcode.New(errcode.Invalid, "authorization has %d key ranges, which are not ascending ranges of one stripe", len(message.KeyRanges))
	case message.Purpose == pb.ReadPurpose_READ_PURPOSE_ORIGIN && stripeCount != 0:
		return errcode.New(errcode.Invalid, "authorization of origin data has %d stripes, expected none", stripeCount)
	}
	return nil
}

func (s *Service) authorizeRead(ctx context.Context, r *view.Request, message *pb.AuthorizeRequest) (*pb.AuthorizeResponse, error) {
	if err := validateAuthorizeRequest(message); err != nil {
		return nil, err
	}
	subject := principal.FromSubject(message.Subject)
	if err := r.ConfirmGroups(ctx, predictGroups(r, subject, message.Name, message.Purpose)...); err != nil {
		return nil, err
	}
	resolved, err := r.Resolutions.ResolveName(subject, message.Name)
	if err != nil {
		return nil, err
	}
	isServedByCaller := func(collection *pb.Collection) bool { return isServedBy(collection, r.Caller) }
	// An agent runs under a user's control, so it learns nothing about names that it does not serve.
	if r.Caller.Role == principal.RoleAgent && !slices.ContainsFunc(resolved.Collections, isServedByCaller) {
		return nil, sharing.NewHiddenNameError(resolved.User, message.Name)
	}
	if resolved, err = linktargets.WithholdItems(ctx, r, resolved); err != nil {
		return nil, err
	}
	// Entitlement depends only on access and on the items that it names. A refusal that rests on the
	// current entries or on the manifests is confirmed, because this replica may lack recent ones.
	result, err := evaluateRead(ctx, r, &s.coverages, resolved, message)
	if err == nil && len(result.unconfirmedGroups) > 0 {
		if err = r.ConfirmGroups(ctx, result.unconfirmedGroups...); err == nil {
			result, err = evaluateRead(ctx, r, &s.coverages, resolved, message)
		}
	}
	if err != nil {
		return nil, err
	}
	for _, collection := range resolved.Collections {
		if message.ListsCollections && r.Caller.Role == principal.RoleAgent && isServedByCaller(collection) {
			result.response.Collections = append(result.response.Collections, collection)
		}
	}
	if len(result.record.Paths) > 0 {
		err = r.RecordRead(resolved, result.record)
	}
	return result.response, err
}

func isServedBy(collection *pb.Collection, agent principal.Principal) bool {
	return collection.AgentSite == agent.Site && collection.AgentName == agent.Name
}

// FindCollection returns nil unless the subject may read the collection with id through the name. An
// agent reads only the collections that it serves, whatever else its owner may read.
func (e *evaluation) findCollection(id uint64) *pb.Collection {
	collection := e.resolved.FindCollection(id)
	if collection == nil || e.subject.Role == principal.RoleAgent && !isServedBy(collection, e.subject) {
		return nil
	}
	return collection
}

// hashCursor finds the hash that a name has at a path. Ascending paths make it a merge join.
type hashCursor interface {
	FindHash(path []byte) ([]byte, error)
	Close() error
}

// evaluation is one pass of an authorization over the local replica.
type evaluation struct {
	*view.Request
	resolved *view.Resolution
	subject  principal.Principal
	purpose  pb.ReadPurpose
	// cursors holds a project's items, or a collection's entries, by collection ID.
	cursors map[uint64]hashCursor

	response *pb.AuthorizeResponse
	record   *pb.AuditRecord
	// unconfirmedGroups could, if they are stale, be the cause of a refusal.
	unconfirmedGroups []raftgroup.ID
}

// newEvaluation returns an evaluation whose cursors the caller must close.
func newEvaluation(r *view.Request, resolved *view.Resolution, subject principal.Principal, purpose pb.ReadPurpose) *evaluation {
	return &evaluation{
		Request: r, resolved: resolved, subject: subject, purpose: purpose, cursors: map[uint64]hashCursor{},
		response: &pb.AuthorizeResponse{RefusedFiles: map[uint32]*pb.Failure{}},
		record:   &pb.AuditRecord{Action: purposes[purpose].action},
	}
}

func (e *evaluation) closeCursors() (err error) {
	for _, cursor := range e.cursors {
		err = errors.Join(err, cursor.Close())
	}
	return err
}

func evaluateRead(ctx context.Context, r *view.Request, coverages *coverageCache, resolved *view.Resolution, message *pb.AuthorizeRequest) (_ *evaluation, err error) {
	e := newEvaluation(r, resolved, principal.FromSubject(message.Subject), message.Purpose)
	defer func() { err = errors.Join(err, e.closeCursors()) }()
	var collection *pb.Collection
	for i, file := range message.Files {
		if collection.GetId() != file.CollectionId {
			collection = e.findCollection(file.CollectionId)
		}
		refusal, err := e.checkFile(ctx, collection, file)
		if err == nil && refusal == nil && e.purpose == pb.ReadPurpose_READ_PURPOSE_FRAGMENTS {
			refusal, err = e.checkExtent(file, message.StripeIds[0])
		}
		switch {
		case err != nil:
			return nil, err
		case refusal != nil:
			e.response.RefusedFiles[uint32(i)] = refusal
		case i == 0 || !bytes.Equal(file.Path, message.Files[i-1].Path) || file.CollectionId != message.Files[i-1].CollectionId || e.response.RefusedFiles[uint32(i-1)] != nil:
			e.record.Paths = append(e.record.Paths, resolved.ToNamePath(collection, file.Path))
		}
	}
	if e.purpose == pb.ReadPurpose_READ_PURPOSE_KEYS {
		for i := range uint32(len(message.Files)) {
			if e.response.RefusedFiles[i] == nil {
				e.response.PermittedFiles = append(e.response.PermittedFiles, i)
			}
		}
		if err := e.checkKeyRanges(ctx, message.KeyRanges); err != nil {
			return nil, err
		}
		for _, stripeID := range message.StripeIds {
			if err := e.checkPackSeed(ctx, coverages, stripeID); err != nil {
				return nil, err
			}
		}
	}
	return e, nil
}

func (e *evaluation) markUnconfirmed(group raftgroup.ID) {
	if !slices.Contains(e.ConfirmedGroups, group) && !slices.Contains(e.unconfirmedGroups, group) {
		e.unconfirmedGroups = append(e.unconfirmedGroups, group)
	}
}

// openCursor returns a cursor over the name's files of collection, which the caller must close.
func (e *evaluation) openCursor(ctx context.Context, collection *pb.Collection) (hashCursor, error) {
	project := e.resolved.Project
	if project == nil {
		return e.openCollectionCursor(collection)
	}
	if err := e.WaitForItems(ctx, project, []raftgroup.ID{raftgroup.GetIndexID(collection.Shard)}); err != nil {
		return nil, err
	}
	return index.NewItemCursor(e.GetShardReader(collection), project.Id, collection.Id, nil, e.resolved.Visibility)
}

func (e *evaluation) findHash(ctx context.Context, collection *pb.Collection, path []byte) (_ []byte, err error) {
	cursor := e.cursors[collection.Id]
	if cursor == nil {
		if cursor, err = e.openCursor(ctx, collection); err != nil {
			return nil, err
		}
		e.cursors[collection.Id] = cursor
	}
	return cursor.FindHash(path)
}

// checkFile returns the refusal of file, or nil. collection is nil if the name does not draw on it.
func (e *evaluation) checkFile(ctx context.Context, collection *pb.Collection, file *pb.FileVersion) (*pb.Failure, error) {
	name, isProject, isOrigin := e.resolved.Name, e.resolved.Project != nil, e.purpose == pb.ReadPurpose_READ_PURPOSE_ORIGIN
	if collection == nil || isOrigin && !isServedBy(collection, e.Caller) {
		return view.NewRefusal(errcode.Denied, "%.200q of collection %d is not shared through %q", file.Path, file.CollectionId, name), nil
	}
	if !isProject && e.resolved.Role != sharing.RoleOwner {
		return e.checkGrantedFile(ctx, collection, file)
	}
	if !isProject && !isOrigin {
		return nil, nil // The owner reads every durable version.
	}
	hash, err := e.findHash(ctx, collection, file.Path)
	switch {
	case err != nil:
		return nil, err
	case hash == nil && isProject:
		return view.NewRefusal(errcode.Denied, "%.200q of collection %d is not shared through %q", file.Path, file.CollectionId, name), nil
	case hash == nil || !bytes.Equal(hash, file.Hash):
		if !isProject {
			e.markUnconfirmed(raftgroup.GetIndexID(collection.Shard))
		}
		return view.NewRefusal(errcode.Corrupt, "content changed: %q no longer has version %.32x of %.200q", name, file.Hash, file.Path), nil
	case isOrigin && collection.Unpublished:
		return view.NewRefusal(errcode.Corrupt, "content changed: collection %q of %.200q is unpublished", collection.Name, file.Path), nil
	}
	return nil, nil
}

// getCommittedStripe returns nil for a stripe that this replica does not have as a manifest.
func (e *evaluation) getCommittedStripe(stripeID uint64) (*pb.Stripe, error) {
	stripe, err := stripestate.GetStripeWithoutHashes(e.Replica.GetReader(raftgroup.Durability), stripeID)
	if stripe.GetState() != pb.StripeState_STRIPE_STATE_COMMITTED {
		e.markUnconfirmed(raftgroup.Durability)
		return nil, err
	}
	return stripe, err
}

// usesStripe reports whether the durable copy of file has bytes in stripeID now.
func usesStripe(reader kv.Reader, file *pb.FileVersion, stripeID uint64) (bool, error) {
	durableCopy, err := contentstate.GetCopy(reader, file.CollectionId, file.Path, file.Hash)
	if err != nil {
		return false, err
	}
	if stored, err := contentstate.GetCopyBlob(reader, durableCopy); err != nil {
		return false, err
	} else if stored != nil {
		return stored.UsesStripe(reader, stripeID)
	}
	isInStripe := func(extent *pb.Extent) bool { return extent.StripeId == stripeID }
	return slices.ContainsFunc(durableCopy.GetExtents(), isInStripe), nil
}

// checkExtent permits a stripe if it holds a part of file. To regenerate or compact any stripe of its
// collection, an agent names a file without a path.
func (e *evaluation) checkExtent(file *pb.FileVersion, stripeID uint64) (_ *pb.Failure, err error) {
	isPermitted := e.subject.Role == principal.RoleAgent && e.resolved.Project == nil && len(file.Path) == 0
	if !isPermitted {
		if isPermitted, err = usesStripe(e.Replica.GetReader(raftgroup.Durability), file, stripeID); err != nil {
			return nil, err
		}
	}
	var stripe *pb.Stripe
	if isPermitted {
		if stripe, err = e.getCommittedStripe(stripeID); err != nil {
			return nil, err
		}
	}
	if stripe == nil || stripe.CollectionId != file.CollectionId {
		e.markUnconfirmed(raftgroup.Durability)
		return e.newExtentRefusal(file, stripeID)
	}
	e.permitStripe(stripe)
	return nil, nil
}

// newExtentRefusal is errcode.Conflict if file, to which the subject is entitled, has a copy in other stripes. The
// reader's location is then outdated, and readers of every release resolve it again.
func (e *evaluation) newExtentRefusal(file *pb.FileVersion, stripeID uint64) (*pb.Failure, error) {
	reader := e.Replica.GetReader(raftgroup.Durability)
	durableCopy, err := contentstate.GetCopy(reader, file.CollectionId, file.Path, file.Hash)
	if durableCopy != nil {
		return view.NewRefusal(errcode.Conflict, "the copy of %.200q is not in stripe %d now", file.Path, stripeID), err
	}
	return view.NewRefusal(errcode.Denied, "version %.32x of %.200q has no durable copy", file.Hash, file.Path), err
}

// checkPackSeed permits a stripe if the subject is entitled to every record that its seed opens,
// which includes the abandoned ones.
func (e *evaluation) checkPackSeed(ctx context.Context, coverages *coverageCache, stripeID uint64) error {
	stripe, err := e.getCommittedStripe(stripeID)
	if stripe == nil {
		return err
	}
	collection := e.findCollection(stripe.CollectionId)
	if collection == nil || len(e.resolved.Withholding.Paths[collection.Id]) > 0 {
		return nil
	}
	if e.resolved.Project != nil {
		isCovered, err := coverages.getCoverage(coverageKey{e.resolved.View, stripeID}, func() (bool, error) {
			items, err := e.openCursor(ctx, collection)
			if err != nil {
				return false, err
			}
			return scanCoverage(e.Replica.GetReader(raftgroup.Durability), stripeID, items)
		})
		if err != nil || !isCovered {
			return err
		}
	} else if e.resolved.Role != sharing.RoleOwner {
		if isCovered, err := e.scanGranteeCoverage(ctx, collection, stripeID); err != nil || !isCovered {
			return err
		}
	}
	e.permitStripe(stripe)
	if root := e.resolved.ToNamePath(collection, nil); len(e.record.Paths) == 0 || !bytes.Equal(e.record.Paths[len(e.record.Paths)-1], root) {
		e.record.Paths = append(e.record.Paths, root)
	}
	return nil
}

func (e *evaluation) permitStripe(stripe *pb.Stripe) {
	e.response.Stripes = append(e.response.Stripes, listing.TrimStripe(stripe))
	e.record.StripeIds = append(e.record.StripeIds, stripe.Id)
}
