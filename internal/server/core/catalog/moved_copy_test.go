package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestMovedCopyIsNotDenied(t *testing.T) {
	f := newFixture(t)
	id := f.registerCollection("data")
	shared, private := newFile(id, "a", 1), newFile(id, "b", 2)
	f.publishFiles(shared, private)
	sharedID, privateID := f.saveBlobs(shared), f.saveBlobs(private)
	f.shareFiles("study", "data/a")
	switchCount, err := f.stripes.RunCompaction(&pb.PlanCompactionRequest{CollectionId: id, IsRequested: true})
	require.NoError(t, err)
	require.Equal(t, 1, switchCount)
	require.Equal(t, errcode.Conflict, f.getFileCode(bob, "study", fragments, shared, sharedID))
	require.Equal(t, errcode.Denied, f.getFileCode(bob, "study", fragments, private, privateID))
}
