package contentstate

import (
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

// GetRetainUntil returns the time before which durableCopy cannot be released. state may be nil if no stage has
// given the copy a retention.
func GetRetainUntil(state *pb.SnapshotState, durableCopy *pb.DurableCopy) (timeNanos int64) {
	stageID := durableCopy.RetentionStageId
	if stageID > state.GetLastCommittedStageId() || slices.Contains(state.GetAbortedStageIds(), stageID) {
		return durableCopy.RetainUntilNs
	}
	return max(durableCopy.RetainUntilNs, durableCopy.StagedRetainUntilNs)
}

// stageRetention gives durableCopy, which the caller then saves, the retention of the open stage. From
// version.V3 on, that binds the sweeps at once, but the owner only if the stage commits.
func (u *collectionUpdate) stageRetention(durableCopy *pb.DurableCopy) {
	stage := u.state.OpenStage
	durableCopy.RetainUntilNs = GetRetainUntil(u.state, durableCopy)
	switch {
	case stage.RetainUntilNs <= durableCopy.RetainUntilNs:
	case u.Entry.Version < version.V3:
		durableCopy.RetainUntilNs = stage.RetainUntilNs
	default:
		durableCopy.StagedRetainUntilNs, durableCopy.RetentionStageId = stage.RetainUntilNs, stage.Id
		durableCopy.KeepUntilNs = max(durableCopy.KeepUntilNs, stage.RetainUntilNs)
	}
}
