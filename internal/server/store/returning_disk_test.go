package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/server/store/disk"
	"github.com/fedstore/fedstore/internal/server/store/storetest"
)

// The file reappears without a change of the disk's state, so no reconciliation pass precedes the write.
func TestWriteReconcilesItsStripeOnEveryDisk(t *testing.T) {
	for name, diskIndex := range map[string]int{"a disk of the new group": 1, "another disk": 0} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			old, stream := f.reserveAndUpload(1000)
			oldPath := f.getFragmentPath(old, diskIndex)
			backup, err := os.ReadFile(oldPath)
			require.NoError(t, err)
			moveGroup := func(from, to int) *pb.Stripe {
				return f.updateStripe(old.Id, func(state *storetest.State, stripe *pb.Stripe) {
					stripe.Groups[from], stripe.Groups[to] = &pb.Group{}, state.PlaceGroup(testSite)
					stripe.Groups[to].Fragments[0].DiskId = state.Reports[testSite].Disks[4].Id
				})
			}
			_, err = f.uploadGroup(moveGroup(0, 1), 1, stream)
			require.NoError(t, err)

			require.NoError(t, os.MkdirAll(filepath.Dir(oldPath), disk.DirectoryMode))
			require.NoError(t, os.WriteFile(oldPath, backup, 0o600))
			current := moveGroup(1, 2)
			_, err = f.uploadGroup(current, 2, stream)
			require.NoError(t, err)
			headers := f.listFragments(current)
			require.Len(t, headers, 4)
			for _, header := range headers {
				require.Equal(t, 2, header.GroupIndex)
			}
		})
	}
}
