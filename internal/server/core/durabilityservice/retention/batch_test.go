package retention

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
	"github.com/fedstore/fedstore/internal/server/core/durabilityservice/local"
	"github.com/fedstore/fedstore/internal/state/durability/durabilitytest"
)

func TestBatchesOfTheLongestPathsFitALogEntry(t *testing.T) {
	const fileCount, maxCommandBytes = 400, 2 << 20
	state := kv.NewMemory()
	driver := durabilitytest.NewMemoryDriver(state)
	require.NoError(t, driver.AddSites(5, 2))
	var files []*pb.FileVersion
	for i := range fileCount {
		path := fmt.Appendf(nil, "%0*d", names.MaxPathSize, i)
		files = append(files, &pb.FileVersion{CollectionId: 1, Path: path, Hash: make([]byte, content.HashSize), Size: 1})
	}
	for chunk := range slices.Chunk(files, 50) {
		_, err := driver.SaveFiles(chunk...)
		require.NoError(t, err)
	}
	last := &pb.FileVersion{}
	updateAll := func(action pb.CopyAction, listBatch func() ([]*pb.FileVersion, error)) {
		for updatedCount := 0; updatedCount < fileCount; {
			batch, err := listBatch()
			require.NoError(t, err)
			require.NotEmpty(t, batch)
			command := local.NewUpdateCopiesCommand(&pb.UpdateCopiesCommand{Action: action, Files: batch, RetentionPeriodNs: 1})
			require.Less(t, proto.Size(command), maxCommandBytes)
			_, err = driver.Execute(command)
			require.NoError(t, err)
			updatedCount, last = updatedCount+len(batch), batch[len(batch)-1]
		}
	}
	updateAll(pb.CopyAction_COPY_ACTION_RELEASE, func() ([]*pb.FileVersion, error) {
		return listCopies(state, 1, nil, last)
	})
	updateAll(pb.CopyAction_COPY_ACTION_DELETE, func() ([]*pb.FileVersion, error) {
		return listReleasedCopies(state, 0, math.MaxInt64)
	})
	remaining, err := listCopies(state, 1, nil, &pb.FileVersion{})
	require.NoError(t, err)
	require.Empty(t, remaining)
}
