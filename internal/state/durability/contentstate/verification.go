package contentstate

import (
	"github.com/fedstore/fedstore/internal/base/pb"
)

// A protect keeps each copy as soon as it has uploaded, linked or claimed it, but reports it as saved only when it
// ends. In between, and after a failure, the copy is unverified: whichever protect reports it must check that it is
// fully redundant.

// IsSaved reports whether durableCopy is kept and is not unverified.
func IsSaved(state *pb.SnapshotState, durableCopy *pb.DurableCopy) bool {
	return IsKept(state, durableCopy) && (durableCopy.UnverifiedIndex == 0 ||
		durableCopy.StageId >= durableCopy.UnverifiedIndex && isStageCommitted(state, durableCopy.StageId))
}

// IsUnverified reports whether durableCopy is kept, but is not saved.
func IsUnverified(state *pb.SnapshotState, durableCopy *pb.DurableCopy) bool {
	return IsKept(state, durableCopy) && !IsSaved(state, durableCopy)
}

// verifyCopies applies a command with VerifiesCopies, whose files belong to the collection that has state.
func (t *Transaction) verifyCopies(state *pb.SnapshotState, command *pb.UpdateCopiesCommand) error {
	judge, err := NewReuseJudge(t.Tx, t.Table, command.Files[0].CollectionId)
	if err != nil {
		return err
	}
	for i, file := range command.Files {
		durableCopy, err := GetCopy(t.Tx, file.CollectionId, file.Path, file.Hash)
		if err != nil {
			return err
		}
		if !durableCopy.GetIsPinned() || durableCopy.DeleteAfterNs != 0 || HasDegradedPin(durableCopy) {
			t.Result.AbsentIndexes = append(t.Result.AbsentIndexes, uint32(i))
			continue
		}
		isRedundant, err := judge.HasRequiredRedundancy(state, durableCopy)
		if err != nil {
			return err
		}
		if !isRedundant {
			t.Result.RefusedIndexes = append(t.Result.RefusedIndexes, uint32(i))
			continue
		}
		durableCopy.UnverifiedIndex, durableCopy.RetainUntilNs = 0, max(durableCopy.RetainUntilNs, command.RetainUntilNs)
		if err := t.SaveCopy(durableCopy); err != nil {
			return err
		}
	}
	return nil
}
