package agent

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/retry"
)

// minRestoreGap is half of the distance by which `core restore` advances every log index, and with them
// the directory's version and each publishing epoch. Nothing else advances them that far.
const minRestoreGap = 1 << 39

// watchRestores begins a new epoch after each restore, which an idle session would not notice.
func (a *agent) watchRestores(ctx context.Context, lastVersion uint64) {
	for ctx.Err() == nil {
		changed, version := a.runtime.Trust.GetChangeSignal(), a.runtime.Trust.GetDirectory().GetVersion()
		if version > lastVersion+minRestoreGap {
			a.replaceEpoch(ctx)
		}
		lastVersion = version
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// replaceEpoch ends the current epoch and begins another. It retries while the core is unavailable.
func (a *agent) replaceEpoch(ctx context.Context) {
	if current, err := a.getEpoch(ctx); err == nil {
		current.stop()
		<-current.ended
	}
	for range retry.Default.IterateAttempts(ctx) {
		if _, err := a.getEpoch(ctx); errcode.Get(err) != errcode.Unavailable {
			if err != nil {
				a.runtime.Logger.Error("cannot publish after a restore; the next request tries again", "error", err)
			}
			return
		}
	}
}

// repeatRegistrations registers again the collections and options that a restore has lost. It returns
// restored, the collections that the core lists, with the results.
func (a *agent) repeatRegistrations(ctx context.Context, restored []*pb.Collection) ([]*pb.Collection, error) {
	a.mutex.Lock()
	collections := slices.Collect(maps.Values(a.collections))
	a.mutex.Unlock()
	for _, known := range collections {
		var listed *pb.Collection
		if i := slices.IndexFunc(restored, func(c *pb.Collection) bool { return c.Name == known.Name }); i >= 0 {
			listed = restored[i]
		}
		if known.Unpublished || listed.GetIncarnation() > known.Incarnation || proto.Equal(listed, known) {
			continue
		}
		response, err := a.publishing.RegisterCollection(ctx, &pb.RegisterCollectionRequest{
			Name: known.Name, Root: known.Root, Excludes: known.Excludes, Region: known.Region,
		})
		switch {
		case err == nil:
			restored = slices.DeleteFunc(restored, func(c *pb.Collection) bool { return c == listed })
			restored = append(restored, response.Collection)
		case errcode.Get(err) == errcode.Unavailable:
			return nil, err
		default:
			a.runtime.Logger.Error("cannot publish a collection after a restore", "collection", known.Name, "error", err)
			a.getUpdater(known.Name).registrationError.Store(new(fmt.Errorf(
				"a restore has lost the publication of %q; run 'fedstore publish' again: %w", known.Name, errcode.FromRPC(err))))
			if listed == nil {
				collection := proto.CloneOf(known)
				collection.Unpublished = true
				restored = append(restored, collection)
			}
		}
	}
	return restored, nil
}
