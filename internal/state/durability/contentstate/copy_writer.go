package contentstate

import (
	"errors"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

// copyWriter saves the file versions that the commit of a stripe completes, or that a session links.
type copyWriter struct {
	*collectionUpdate
	sessionID uint64
	session   *pb.ProtectSession
	tree      *TreeReader
	judge     *ReuseJudge
	blobs     *blobWriter
	// claimedPaths have a copy that the command pins or stages.
	claimedPaths [][]byte
	// resavesPart is set if the command stores a part of a hash that has a blob.
	resavesPart bool
	// isUnstablePath has the files that the writer has read without a lease.
	isUnstablePath map[string]bool
}

// copyContent is a blob, or else extents, that was written or linked in region.
type copyContent struct {
	blob    *Blob
	extents []*pb.Extent
	region  string
}

// checkPurpose refuses copies for the base of a collection that has a snapshot, since no restore would find them.
func (t *Transaction) checkPurpose(purpose pb.SessionPurpose, collectionID uint64) error {
	if t.Entry.Version < version.V2 || purpose != pb.SessionPurpose_SESSION_PURPOSE_BASE {
		return nil
	}
	state, err := GetSnapshotState(t.Tx, collectionID)
	if err == nil && state.LastSnapshotId != 0 {
		return errcode.New(errcode.Invalid, "collection %d has snapshots, and this agent records none: upgrade the agent",
			collectionID)
	}
	return err
}

// newCopyWriter returns a writer that the caller must close.
func (t *Transaction) newCopyWriter(sessionID uint64, session *pb.ProtectSession, collectionID uint64) (*copyWriter, error) {
	judge, err := NewReuseJudge(t.Tx, t.Table, collectionID)
	if err != nil {
		return nil, err
	}
	tree, err := NewTreeReader(t.Tx, collectionID)
	if err != nil {
		return nil, err
	}
	return &copyWriter{
		collectionUpdate: &collectionUpdate{Transaction: t, collectionID: collectionID, state: tree.State},
		sessionID:        sessionID, session: session, tree: tree, judge: judge, blobs: t.newBlobWriter(),
	}, nil
}

func (w *copyWriter) setUnstablePaths(paths [][]byte) {
	w.isUnstablePath = make(map[string]bool, len(paths))
	for _, path := range paths {
		w.isUnstablePath[string(path)] = true
	}
}

// Close releases the iterators, whose errors have been reported.
func (w *copyWriter) Close() {
	w.blobs.cursor.Close()
	_ = w.tree.Close()
}

// saveActivity stores the collection's state, and overtakes the unprotects of what a session has pinned.
func (w *copyWriter) saveActivity() error {
	if w.Entry.Version < version.V2 {
		return nil
	}
	if stage := w.state.OpenStage; stage != nil {
		stage.LastActivityNs = w.Entry.TimeNanos
	}
	if _, err := w.overtakeEnclosingReleases(); err != nil {
		return err
	}
	return w.saveState()
}

// addCopy saves a file version. isNew tells that it has no copy.
func (w *copyWriter) addCopy(file *pb.FileVersion, saved copyContent, isNew bool) (err error) {
	var durableCopy *pb.DurableCopy
	if !isNew {
		if durableCopy, err = GetCopy(w.Tx, file.CollectionId, file.Path, file.Hash); err != nil {
			return err
		}
	}
	purpose, keepsContent := w.session.Purpose, false
	if durableCopy == nil {
		durableCopy = &pb.DurableCopy{ProtectedNs: w.Entry.TimeNanos, IsAfterBase: true, IsUnstable: w.isUnstablePath[string(file.Path)]}
	} else if keepsContent, err = w.canKeepContent(durableCopy, file, saved); err != nil {
		return err
	} else if purpose == pb.SessionPurpose_SESSION_PURPOSE_BASE {
		durableCopy.ReprotectedNs = append(durableCopy.ReprotectedNs, w.Entry.TimeNanos)
	}
	if !keepsContent {
		if err := w.setContent(durableCopy, saved); err != nil {
			return err
		}
	} else if durableCopy.IsBlob && saved.blob != nil {
		durableCopy.Region = saved.blob.Region
	}
	if durableCopy.IsAfterBase || purpose == pb.SessionPurpose_SESSION_PURPOSE_BASE {
		durableCopy.File = file
	}
	if err := w.claimIfPending(w.tree, durableCopy); err != nil {
		return err
	}
	switch purpose {
	case pb.SessionPurpose_SESSION_PURPOSE_SNAPSHOT:
		// Only a stage cancels a release or sets a retention: this session's own may have been aborted.
		durableCopy.SessionId = w.sessionID
		if durableCopy.StageId == 0 {
			w.session.UnreferencedCollectionId = w.collectionID
		}
		return w.SaveCopy(durableCopy)
	case pb.SessionPurpose_SESSION_PURPOSE_PROJECT:
		durableCopy.SessionId, w.claimedPaths = w.sessionID, append(w.claimedPaths, file.Path)
		if err := w.pinCopy(durableCopy, file, pb.PinKind_PIN_KIND_CURRENT); err != nil {
			return err
		}
		if w.Entry.Version >= version.V3 {
			durableCopy.UnverifiedIndex = w.Entry.Index
		}
	default:
		durableCopy.IsAfterBase, w.state.HasBase = false, true
	}
	durableCopy.RetainUntilNs = max(durableCopy.RetainUntilNs, w.session.RetainUntilNs)
	return errors.Join(w.CancelRelease(durableCopy), w.SaveCopy(durableCopy))
}

// canKeepContent keeps the content of an existing copy in the same region, so that concurrent readers
// are not disturbed. A copy that is lost, offline or in another region gets the new one.
func (w *copyWriter) canKeepContent(existing *pb.DurableCopy, file *pb.FileVersion, saved copyContent) (bool, error) {
	if existing.IsBlob && saved.blob != nil {
		return true, nil
	}
	health, err := w.judge.losses.GetHealth(existing)
	isUsable := health == CopyReadable || health == CopyOffline && w.Entry.Version < version.V2
	if isUsable && err == nil {
		isUsable, err = w.judge.HasRequiredRedundancy(w.state, existing)
	}
	return isUsable && existing.Region == saved.region && existing.File.Size == file.Size, err
}

func (w *copyWriter) setContent(durableCopy *pb.DurableCopy, saved copyContent) error {
	if durableCopy.IsBlob || len(durableCopy.Extents) > 0 {
		if err := w.blobs.addSuccessors(saved); err != nil {
			return err
		}
	}
	if err := w.leaveSharedBlob(durableCopy, saved); err != nil {
		return err
	}
	if err := w.blobs.detachCopy(durableCopy); err != nil {
		return err
	}
	if saved.blob != nil {
		w.blobs.attachCopy(durableCopy, saved.blob)
	} else {
		durableCopy.Extents, durableCopy.Region = saved.extents, saved.region
		w.blobs.references.addExtents(saved.extents, 1)
	}
	return nil
}
