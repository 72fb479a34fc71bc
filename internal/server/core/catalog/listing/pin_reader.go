package listing

import (
	"bytes"
	"errors"
	"math"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/server/core/catalog/view"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// pinReader tells a protect how to treat the existing copies of one collection.
type pinReader struct {
	server       *view.Core
	collectionID uint64
	// The other fields are nil until the first copy.
	view  *consensus.View
	tree  *contentstate.TreeReader
	base  *contentstate.BaseReader
	judge *contentstate.ReuseJudge
}

func (r *pinReader) openReaders() error {
	r.view = r.server.Replica.OpenView(raftgroup.Durability)
	table, err := keyspace.LoadSiteTable(r.view)
	if err == nil {
		r.judge, err = contentstate.NewReuseJudge(r.view, table, r.collectionID)
	}
	if err == nil {
		r.tree, err = contentstate.NewTreeReader(r.view, r.collectionID)
	}
	if err == nil {
		r.base, err = contentstate.NewBaseReader(r.view, r.tree, nil, math.MaxInt64)
	}
	return err
}

// Close returns the error, if any, that ended an iteration.
func (r *pinReader) Close() error {
	if r.view != nil {
		defer r.view.Close()
	}
	if r.tree == nil {
		return nil
	}
	return errors.Join(r.base.Close(), r.tree.Close())
}

// describePin completes entry for pb.ListRequest.is_for_protect. durableCopy is its copy, or nil.
func (r *pinReader) describePin(entry *pb.Entry, durableCopy *pb.DurableCopy) error {
	if durableCopy == nil || entry.IsCopyLost {
		return nil
	}
	if r.view == nil {
		if err := r.openReaders(); err != nil {
			return err
		}
	}
	isRedundant, err := r.judge.HasRequiredRedundancy(r.tree.State, durableCopy)
	if err != nil {
		return err
	}
	entry.IsUnverified = contentstate.IsKept(r.tree.State, durableCopy) && !contentstate.IsSaved(r.tree.State, durableCopy)
	switch {
	case entry.Superseded && isRedundant:
		entry.PinKind = pb.PinKind_PIN_KIND_SUPERSEDED
	case entry.Superseded:
		entry.PinKind = pb.PinKind_PIN_KIND_DEGRADED
	case !isRedundant:
		entry.Durable = false
	case !durableCopy.IsBlob && contentstate.HasDegradedPin(durableCopy):
		// Only a blob is linked again without its original, so a current pin must follow the cancellation of a release.
	case entry.Durable && contentstate.IsOutsideSnapshots(durableCopy):
		shown, err := r.base.FindFile(entry.File.Path, 0)
		if err != nil {
			return err
		}
		entry.Durable = bytes.Equal(shown.GetHash(), entry.File.Hash) && !contentstate.HasDegradedPin(durableCopy)
	}
	entry.IsPinned = contentstate.IsPinnedAs(durableCopy, entry.File, entry.PinKind)
	return nil
}
