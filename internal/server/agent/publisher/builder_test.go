package publisher

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestLastChangeOfAPathCounts(t *testing.T) {
	var builder Builder
	builder.AddFile(&pb.FileVersion{Path: []byte("deleted")})
	builder.AddDeletion([]byte("deleted"))
	builder.AddDeletion([]byte("recreated"))
	builder.AddFile(&pb.FileVersion{Path: []byte("recreated")})
	batch := builder.TakeBatch(1)
	require.Len(t, batch.Files, 1)
	require.Equal(t, "recreated", string(batch.Files[0].Path))
	require.Contains(t, batch.DeletedPaths, []byte("deleted"))
}
