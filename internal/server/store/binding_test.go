package store

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/fedstore/fedstore/internal/base/disklabel"
	"github.com/fedstore/fedstore/internal/server/store/storetest"
	"github.com/stretchr/testify/require"
)

func TestUnboundLabelIsBoundOnlyByItsFragments(t *testing.T) {
	f := newFixture(t)
	f.core.Update(func(state *storetest.State) { state.ListsStoreGroups = true })
	stripe, _ := f.reserveAndUpload(1000)
	own, foreign := t.TempDir(), t.TempDir()
	for _, path := range []string{own, foreign} {
		require.NoError(t, os.CopyFS(path, os.DirFS(f.diskPaths[0])))
		require.NoError(t, os.RemoveAll(filepath.Join(path, disklabel.BindingFileName)))
	}
	// The same stripe ID, on a disk that the manifest does not name and without its hash.
	_, err := disklabel.Create(foreign, 1, testSite)
	require.NoError(t, err)
	for _, added := range f.server.disks.SetPaths(slices.Concat([]string{own, foreign}, f.diskPaths[1:])) {
		go f.server.monitor.MonitorDisk(t.Context(), added)
	}
	f.waitUntil(func(*storetest.State) bool {
		label, err := disklabel.Read(own)
		return err == nil && label.Owner == disklabel.Owner{Federation: "test", Site: testSite, Node: "store"} && len(f.server.disks.ListWarnings()) == 1
	})
	require.Contains(t, f.server.disks.ListWarnings()[0].Message, fmt.Sprintf("%q is left untouched", foreign))
	require.FileExists(t, f.getFragmentPath(stripe, 1))
	require.NoFileExists(t, filepath.Join(foreign, disklabel.BindingFileName))
}
