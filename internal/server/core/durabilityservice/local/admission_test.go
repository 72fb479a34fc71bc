package local

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

func TestOnlyBulkCommandsWaitForTheirCallersWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var windows admissionWindows
		admitDeletion := func(copyCount uint32) (func(), error) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			return windows.admitCommand(ctx, NewUpdateCopiesCommand(&pb.UpdateCopiesCommand{
				Action: pb.CopyAction_COPY_ACTION_DELETE, Range: &pb.CopyRange{CopyCount: copyCount},
			}))
		}
		releaseFirst, err := admitDeletion(MaxDeletedCopyCount)
		require.NoError(t, err)
		_, err = admitDeletion(MaxDeletedCopyCount)
		require.NoError(t, err)
		_, err = admitDeletion(MaxDeletedCopyCount)
		require.Equal(t, errcode.Unavailable, errcode.Get(err))
		_, err = admitDeletion(1)
		require.NoError(t, err)
		releaseFirst()
		_, err = admitDeletion(MaxDeletedCopyCount)
		require.NoError(t, err)
	})
}
