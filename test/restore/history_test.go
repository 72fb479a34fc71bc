package restore_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/dev/sim"
	"github.com/fedstore/fedstore/internal/dev/sim/restoretest"
	"github.com/fedstore/fedstore/internal/dev/sim/simtest"
)

// addSite adds a site, and returns the key epoch that includes it.
func (f *federation) addSite(name string, holderCount int) (epoch uint64) {
	require.NoError(f.t, f.AddSite(f.t.Context(), sim.SiteTopology{Name: name, DiskCount: new(2)}))
	simtest.WaitUntil(f.t, func() error {
		var status struct {
			KeyEpoch   uint64   `json:"key_epoch"`
			KeyHolders []string `json:"key_holders"`
		}
		err := f.runAdminCommand(owner, &status, "status")
		epoch = status.KeyEpoch
		if err == nil && (len(status.KeyHolders) != holderCount || !slices.Contains(status.KeyHolders, name)) {
			err = fmt.Errorf("the key holders are %q", status.KeyHolders)
		}
		return err
	})
	return epoch
}

func TestRestoringABackupTwiceRepeatsNothing(t *testing.T) {
	t.Parallel()
	const siteCount = 5
	f := startFederation(t, siteCount, 2)
	f.saveCollection("original")
	f.checkRestoreWithStoppedCores("site05")
	f.checkRestoreWithStoppedCores("site03", "site04", "site05")
	f.waitUntilHealthy(1, nil)
	f.checkRepublication()
	f.waitUntilHealthy(3, nil)
	backup := f.takeBackup()

	f.restoreBackup("site02", backup)
	f.saveCollection("lost")
	lostEpoch := f.addSite("site06", siteCount+1)
	fragments := f.listPositions()
	require.NoError(t, f.DestroyTarget(t.Context(), "site06"))

	f.restoreBackup("site03", backup, restoretest.CauseLaterMetadata)
	f.saveCollection("later")
	f.waitUntilHealthy(4, fragments)
	f.waitUntilReadable("original", "later")
	require.Greater(t, f.addSite("site07", siteCount+1), lostEpoch)
	f.waitUntilReadable("original", "later")
	f.requireFragments(fragments)
}
