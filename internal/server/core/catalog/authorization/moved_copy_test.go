package authorization

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/dev/catalogtest"
)

func TestMovedCopyIsNotDenied(t *testing.T) {
	f := catalogtest.NewFixture(t)
	id := f.RegisterCollection("data")
	shared, private := catalogtest.NewFile(id, "a", 1), catalogtest.NewFile(id, "b", 2)
	f.PublishFiles(shared, private)
	sharedID, privateID := f.SaveBlobs(shared), f.SaveBlobs(private)
	f.ShareFiles("study", "data/a")
	switchCount, err := f.Stripes.RunCompaction(&pb.PlanCompactionRequest{CollectionId: id, IsRequested: true})
	require.NoError(t, err)
	require.Equal(t, 1, switchCount)
	require.Equal(t, errcode.Conflict, f.GetFileCode(catalogtest.Bob, "study", catalogtest.Fragments, shared, sharedID))
	require.Equal(t, errcode.Denied, f.GetFileCode(catalogtest.Bob, "study", catalogtest.Fragments, private, privateID))
}
