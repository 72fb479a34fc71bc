package durability_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestStagedRetentionRefusesAReleaseOnlyAfterTheCommit(t *testing.T) {
	for _, isCommitted := range []bool{false, true} {
		// Version 1 is unchanged, so its stage has no entry.
		for _, number := range []int{1, 2} {
			m := newSnapshotModel(t, 1)
			m.protectTree(modelTree{"a": 1})
			p := m.beginProtect(modelTree{"a": number})
			request := &pb.OpenStageRequest{RequestId: []byte("retained"), RetainUntilNs: int64(10_000 * time.Hour)}
			opening := &pb.SnapshotCommand{Command: &pb.SnapshotCommand_OpenStage{OpenStage: request}}
			p.stageID = m.applyCommand(opening).Opened.StageId
			m.stageEntry(p, "a")
			for _, path := range p.unsaved {
				m.saveFile(p, path)
			}
			require.NoError(t, m.EndSession(p.sessionID))
			if isCommitted {
				require.Len(t, m.commitStage(p).Snapshots, 1)
			}
			m.protectTree(modelTree{"a": 3})
			m.pruneSnapshots(1)
			m.advanceTime(1000 * time.Hour)
			require.NotNil(t, m.getCopy("a", number), "no sweep deletes it in either case")

			m.releaseCopy("a", number)
			require.Equal(t, isCommitted, m.getCopy("a", number).DeleteAfterNs == 0, "version %d", number)
		}
	}
}
