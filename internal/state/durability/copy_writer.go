package durability

import (
	"errors"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

// copyWriter saves the file versions that the commit of a stripe completes.
type copyWriter struct {
	*collectionUpdate
	session    *pb.ProtectSession
	stripe     *pb.Stripe
	tree       *TreeReader
	losses     *LossDetector
	references referenceChanges
}

// checkPurpose refuses copies for the base of a collection that has a snapshot, since no restore would find them.
func (t *transaction) checkPurpose(purpose pb.SessionPurpose, collectionID uint64) error {
	if t.entry.Version < version.Hashed || purpose != pb.SessionPurpose_SESSION_PURPOSE_BASE {
		return nil
	}
	state, err := GetSnapshotState(t.tx, collectionID)
	if err == nil && state.LastSnapshotId != 0 {
		return errcode.New(errcode.Invalid, "collection %d has snapshots, and this agent records none: upgrade the agent",
			collectionID)
	}
	return err
}

// newCopyWriter returns a writer that the caller must close.
func (t *transaction) newCopyWriter(session *pb.ProtectSession, stripe *pb.Stripe) (*copyWriter, error) {
	tree, err := NewTreeReader(t.tx, stripe.CollectionId)
	if err != nil {
		return nil, err
	}
	return &copyWriter{
		collectionUpdate: &collectionUpdate{transaction: t, collectionID: stripe.CollectionId, state: tree.State},
		session:          session, stripe: stripe, tree: tree,
		losses: &LossDetector{Reader: t.tx, Table: t.table}, references: referenceChanges{},
	}, nil
}

// Close stores the collection's state.
func (w *copyWriter) Close() error {
	if err := w.tree.Close(); err != nil || w.entry.Version < version.Hashed {
		return err
	}
	if stage := w.state.OpenStage; stage != nil {
		stage.LastActivityNs = w.entry.TimeNanos
	}
	return w.saveState()
}

// addCopy saves a file version. isNew tells that it has no copy.
func (w *copyWriter) addCopy(file *pb.FileVersion, extents []*pb.Extent, isNew bool) (err error) {
	var durableCopy *pb.DurableCopy
	if !isNew {
		if durableCopy, err = GetCopy(w.tx, file.CollectionId, file.Path, file.Hash); err != nil {
			return err
		}
	}
	purpose := w.session.Purpose
	if durableCopy == nil {
		durableCopy = &pb.DurableCopy{ProtectedNs: w.entry.TimeNanos, IsAfterBase: true}
	} else if extents, err = w.selectExtents(durableCopy, file, extents); err != nil {
		return err
	} else if purpose == pb.SessionPurpose_SESSION_PURPOSE_BASE {
		durableCopy.ReprotectedNs = append(durableCopy.ReprotectedNs, w.entry.TimeNanos)
	}
	w.references.addExtents(durableCopy.Extents, -1)
	w.references.addExtents(extents, 1)
	if durableCopy.IsAfterBase || purpose == pb.SessionPurpose_SESSION_PURPOSE_BASE {
		durableCopy.File = file
	}
	durableCopy.Extents, durableCopy.Region = extents, w.stripe.Region
	if err := w.claimIfPending(w.tree, durableCopy); err != nil {
		return err
	}
	switch purpose {
	case pb.SessionPurpose_SESSION_PURPOSE_SNAPSHOT:
		// Only a stage cancels a release or sets a retention: this session's own may have been aborted.
		durableCopy.SessionId = w.stripe.SessionId
		if durableCopy.StageId == 0 {
			w.session.UnreferencedCollectionId = w.collectionID
		}
		return w.saveCopy(durableCopy)
	case pb.SessionPurpose_SESSION_PURPOSE_PROJECT:
		durableCopy.SessionId, durableCopy.IsPinned = w.stripe.SessionId, true
	default:
		durableCopy.IsAfterBase, w.state.HasBase = false, true
	}
	durableCopy.RetainUntilNs = max(durableCopy.RetainUntilNs, w.session.RetainUntilNs)
	return errors.Join(w.cancelRelease(durableCopy), w.saveCopy(durableCopy))
}

// selectExtents keeps the extents of an existing copy in the same region, so that concurrent readers
// are not disturbed. A copy that is lost, offline or in another region gets the new ones.
func (w *copyWriter) selectExtents(existing *pb.DurableCopy, file *pb.FileVersion, extents []*pb.Extent) ([]*pb.Extent, error) {
	health, err := w.losses.GetHealth(existing)
	isUsable := health == CopyReadable || health == CopyOffline && w.entry.Version < version.Hashed
	if isUsable && existing.Region == w.stripe.Region && existing.File.Size == file.Size {
		return existing.Extents, err
	}
	return extents, err
}
