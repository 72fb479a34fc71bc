package collections

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/region"
	"github.com/fedstore/fedstore/internal/base/retry"
)

// watchRestores begins a new epoch after each restore, which an idle session would not notice.
func (r *Registry) watchRestores(ctx context.Context, lastVersion uint64) {
	for ctx.Err() == nil {
		changed, version := r.Runtime.Trust.GetChangeSignal(), r.Runtime.Trust.GetRegistry().GetVersion()
		if raftgroup.IsLaterHistory(version, lastVersion) {
			r.replaceEpoch(ctx)
		}
		lastVersion = version
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// replaceEpoch ends the current epoch and begins another. It retries while the core is unavailable.
func (r *Registry) replaceEpoch(ctx context.Context) {
	if current, err := r.GetEpoch(ctx); err == nil {
		current.stop()
		<-current.ended
	}
	for range retry.Default.IterateAttempts(ctx) {
		if _, err := r.GetEpoch(ctx); errcode.Get(err) != errcode.Unavailable {
			if err != nil {
				r.Runtime.Logger.Error("cannot publish after a restore; the next request tries again", "error", err)
			}
			return
		}
	}
}

// ReadRecord leaves record empty if the agent's state has no intact file with name.
func (r *Registry) ReadRecord(name string, record proto.Message) error {
	encoded, err := r.Runtime.State.Read(name)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		r.Runtime.Logger.Warn("a record for restores is unreadable", "name", name, "error", err)
	}
	return proto.Unmarshal(encoded, record)
}

// UpdateRecord reads record, calls change, and stores the result if it differs.
func (r *Registry) UpdateRecord(name string, record proto.Message, change func()) error {
	r.recordMutex.Lock()
	defer r.recordMutex.Unlock()
	if err := r.ReadRecord(name, record); err != nil {
		return err
	}
	previous := proto.Clone(record)
	change()
	encoded, err := proto.Marshal(record)
	if err != nil || proto.Equal(record, previous) {
		return err
	}
	return r.Runtime.State.Write(name, encoded)
}

func (r *Registry) IsRegionInside(inner, outer string) bool {
	return region.IsInside(r.Runtime.Trust.GetRegistry().GetSites(), inner, outer)
}

func (r *Registry) IsRegionNarrower(inner, outer string) bool {
	return region.IsNarrower(r.Runtime.Trust.GetRegistry().GetSites(), inner, outer)
}

// repeatRegistrations registers again the collections and options that a restore has lost, and updates the
// collections of response. It reports whether there was a restore.
func (r *Registry) repeatRegistrations(ctx context.Context, response *pb.BeginEpochResponse) (isRestored bool, _ error) {
	logIndex := cmp.Or(response.AccessIndex, max(response.Epoch, r.Runtime.Trust.GetRegistry().GetVersion()))
	record, err := r.readRegistrations()
	if err != nil {
		return false, err
	}
	var refused []*pb.Collection
	current := map[string]*pb.Collection{}
	for _, collection := range response.Collections {
		current[collection.Name] = collection
		r.GetState(collection.Name).LostCollection.Store(nil)
	}
	for name, known := range record.Registrations {
		if raftgroup.IsSameHistory(known.LogIndex, logIndex) {
			continue
		}
		isRestored = true
		if current[name].GetId() != known.Collection.GetId() {
			if err := r.applyNameChanges(ctx, known, logIndex); err != nil {
				return false, err
			}
		} else if restored, index := current[name], response.RegistrationIndexes[name]; restored.GetUnpublished() &&
			restored.Incarnation > known.Collection.Incarnation && index != 0 && index <= known.LogIndex {
			// The agent has missed only the unpublication, so its options are still the later ones.
			known.Collection.Unpublished, known.Collection.Incarnation = true, restored.Incarnation
		}
		merged := mergeRegistrations(current[name], known.Collection, r.IsRegionInside)
		// Regions that are equal in the backup may differ in a later site.
		if merged.Incarnation <= known.Collection.Incarnation && response.RegistrationIndexes[name] <= known.LogIndex &&
			r.IsRegionInside(known.Collection.Region, merged.Region) {
			merged.Region = known.Collection.Region
		}
		orderErr := dropRemovedExclusions(merged, current[name], response.RegistrationIndexes[name], known)
		isOwn := merged.Owner == response.GetPublisher().GetOwner()
		if current[name] == nil {
			r.GetState(name).LostCollection.Store(known.Collection)
		}
		if current[name] == nil && (merged.Unpublished || !isOwn) {
			if r.FindCollection(name) != nil { // An agent that has kept running must stop scanning it.
				merged.Unpublished, refused = true, append(refused, merged)
			}
			continue
		}
		if orderErr == nil && proto.Equal(merged, current[name]) {
			r.GetState(name).registrationError.Store(nil) // An undone restore may have set it.
			continue
		}
		var registered *pb.RegisterCollectionResponse
		err := errcode.New(errcode.Conflict, "it was unpublished or transferred after the backup")
		if !merged.Unpublished && isOwn {
			registered, err = r.Publishing.RegisterCollection(ctx, &pb.RegisterCollectionRequest{
				Name: name, Root: merged.Root, Excludes: merged.Excludes, Region: merged.Region,
			})
		}
		switch {
		case err == nil && orderErr == nil:
			current[name] = registered.Collection
			r.GetState(name).registrationError.Store(nil)
		case errcode.Get(err) == errcode.Unavailable:
			return false, err
		default:
			if err == nil {
				// The merged options are scanned and served. The unchanged record repeats orderErr in each epoch.
				merged, err = registered.Collection, orderErr
			} else {
				merged.Unpublished = true
			}
			r.Runtime.Logger.Error("cannot publish a collection after a restore", "collection", name, "error", err)
			r.GetState(name).registrationError.Store(new(fmt.Errorf(
				"a restore has lost the publication of %q; run 'fedstore publish' again: %w", name, errcode.FromRPC(err))))
			refused = append(refused, merged)
			delete(current, name)
		}
	}
	confirmed := slices.Collect(maps.Values(current))
	r.recordRegistrations(logIndex, confirmed...)
	response.Collections = slices.Concat(confirmed, refused)
	return isRestored, nil
}

// FindLostCollection returns the record of the collection with name if a restore has lost it, and nothing has
// registered it since. Otherwise it returns nil.
func (r *Registry) FindLostCollection(name string) *pb.Collection {
	lost := r.GetState(name).LostCollection.Load()
	if known := r.FindCollection(name); known != nil && known.Id != lost.GetId() {
		return nil
	}
	return lost
}

// applyNameChanges records in known the changes that the registry lists for its ID, which the history of logIndex
// does not have at this agent. A moved collection has no owner, as in markMovedCollections.
func (r *Registry) applyNameChanges(ctx context.Context, known *pb.AgentRegistrations_Registration, logIndex uint64) error {
	if raftgroup.IsLaterHistory(logIndex, r.Runtime.Trust.GetRegistry().GetVersion()) {
		if err := r.Runtime.Core.RefreshRegistry(ctx); err != nil {
			return errcode.FromRPC(err)
		}
	}
	collection := known.Collection
	for _, change := range r.Runtime.Trust.GetRegistry().GetNameChanges() {
		switch {
		case change.NameId != collection.GetId():
		case change.NewOwner != "":
			collection.Owner = change.NewOwner
		case change.Incarnation > collection.Incarnation:
			collection.Unpublished, collection.Incarnation = true, change.Incarnation
		}
	}
	if hasMovedAway(r.Runtime.Trust.GetRegistry(), collection) {
		collection.Owner, collection.Unpublished = "", true
	}
	r.recordRegistrations(known.LogIndex, collection)
	return nil
}

// mergeRegistrations combines restored, which may be nil, with what the agent knew before the restore. Either may
// be the later one, so the result has the exclusions of both, and the narrower region.
func mergeRegistrations(restored, known *pb.Collection, isInside func(inner, outer string) bool) *pb.Collection {
	merged := proto.CloneOf(cmp.Or(restored, known))
	if restored == nil || restored.Incarnation > known.Incarnation {
		return merged
	}
	merged.Root = known.Root
	merged.Unpublished = known.Unpublished && (restored.Unpublished || known.Incarnation > restored.Incarnation)
	merged.Excludes = names.MergeExclusions(restored.Excludes, known.Excludes, nil)
	if !isInside(restored.Region, known.Region) {
		merged.Region = known.Region
	}
	return merged
}

// dropRemovedExclusions deletes from merged, the result of mergeRegistrations, the exclusions that the owner removed
// after the registration of restored at restoredIndex. It fails if an exclusion may have been removed, but the log
// indexes do not prove it. restoredIndex is 0 if it is unknown.
func dropRemovedExclusions(
	merged, restored *pb.Collection, restoredIndex uint64, known *pb.AgentRegistrations_Registration,
) error {
	if restored == nil || restored.Incarnation > known.Collection.Incarnation {
		return nil
	}
	later := known.Collection
	if restoredIndex > known.LogIndex {
		later = restored
	}
	removed := names.MergeExclusions(nil, merged.Excludes, later.Excludes)
	if raftgroup.IsLaterHistory(restoredIndex, known.LogIndex) {
		// restored may be the union that an earlier epoch registered.
		removed = append(removed, names.MergeExclusions(nil, merged.Excludes, known.Collection.Excludes)...)
	}
	switch {
	case len(removed) == 0:
	case later == known.Collection && restoredIndex != 0 && raftgroup.IsSameHistory(restoredIndex, known.LogIndex):
		merged.Excludes = names.MergeExclusions(merged.Excludes, nil, removed)
	default:
		return errcode.New(errcode.Conflict, "exclusions %q may have been removed, and stay without --remove-exclude", removed)
	}
	return nil
}
