package store

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/disklabel"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/server/store/storetest"
)

var testOwner = disklabel.Owner{Federation: "test", Site: testSite, Node: "store"}

func newTestDisk(t *testing.T, owner disklabel.Owner) string {
	path := t.TempDir()
	_, err := AssignDisk(path, owner, nil)
	require.NoError(t, err)
	return path
}

func addFragmentFile(t *testing.T, diskPath string) string {
	path := (&disk{path: diskPath}).getFragmentPath(7)
	require.NoError(t, os.MkdirAll(filepath.Dir(path), directoryMode))
	require.NoError(t, os.WriteFile(path, []byte("fragment"), fileMode))
	return path
}

func newTestDiskSet(t *testing.T, files fileSystem) *diskSet {
	disks := &diskSet{files: files, owner: testOwner, allowSharedDevice: true, logger: slog.New(slog.DiscardHandler)}
	t.Cleanup(func() { closeHolds(disks) })
	return disks
}

func closeHolds(disks *diskSet) {
	for _, target := range disks.listAll() {
		target.hold.Close()
	}
}

func TestAssignDisk(t *testing.T) {
	path := filepath.Join(t.TempDir(), "new")
	id, err := AssignDisk(path, testOwner, nil)
	require.NoError(t, err)
	addFragmentFile(t, path)
	assign := func(federation, site, node string, siteDisks map[uint64]bool) error {
		actualID, err := AssignDisk(path, disklabel.Owner{Federation: federation, Site: site, Node: node}, siteDisks)
		require.True(t, err != nil || actualID == id)
		return err
	}
	known := map[uint64]bool{id: true}
	require.NoError(t, assign("test", testSite, "store", nil))
	require.ErrorContains(t, assign("pilot", testSite, "store", known), `belongs to federation "test"`)
	require.ErrorContains(t, assign("test", "site02", "store", known), `belongs to site "site01"`)
	require.ErrorContains(t, assign("test", testSite, "second", nil), "already holds fragments")

	disks := newTestDiskSet(t, osFileSystem{})
	require.NoError(t, disks.openDisks([]string{path}))
	require.ErrorContains(t, assign("test", testSite, "second", known), "in use by a running store")
	closeHolds(disks)
	require.NoError(t, assign("test", testSite, "second", known))
	label, err := disklabel.Read(path)
	require.NoError(t, err)
	require.Equal(t, "second", label.Node)

	require.NoError(t, os.Remove(filepath.Join(path, disklabel.FileName)))
	require.ErrorContains(t, assign("test", testSite, "second", known), "already holds fragments")
}

func TestOneBadDiskCostsOnlyItself(t *testing.T) {
	good := newTestDisk(t, testOwner)
	writeLabel := func(text string) string {
		path := newTestDisk(t, testOwner)
		require.NoError(t, os.WriteFile(filepath.Join(path, disklabel.FileName), []byte(text), fileMode))
		return path
	}
	held, duplicate := newTestDisk(t, testOwner), t.TempDir()
	require.NoError(t, newTestDiskSet(t, osFileSystem{}).openDisks([]string{held}))
	require.NoError(t, os.CopyFS(duplicate, os.DirFS(good)))
	for expected, path := range map[string]string{
		"belongs to federation": newTestDisk(t, disklabel.Owner{Federation: "pilot", Site: testSite, Node: "store"}),
		"belongs to site":       newTestDisk(t, disklabel.Owner{Federation: "test", Site: "site02", Node: "store"}),
		"belongs to store":      newTestDisk(t, disklabel.Owner{Federation: "test", Site: testSite, Node: "second"}),
		"upgrade it":            writeLabel(`{"format_version":3}`),
		"is damaged":            writeLabel(`{"format_version":1`),
		"in use by":             held,
		"same ID":               duplicate,
		"is absent":             filepath.Join(t.TempDir(), "absent"),
	} {
		disks := newTestDiskSet(t, osFileSystem{})
		require.NoError(t, disks.openDisks([]string{good, path}), expected)
		reports, warnings := disks.getReports(), disks.listWarnings()
		require.True(t, reports[0].Id != 0 && !reports[0].Failed && reports[0].FreeBytes > 0, expected)
		require.True(t, reports[1].Id == 0 && reports[1].Failed, expected)
		require.Len(t, warnings, 1)
		require.Contains(t, warnings[0].Message, expected)
		require.Contains(t, warnings[0].Message, path)
		closeHolds(disks)
	}
}

func TestDisksOnOneDeviceAreRefused(t *testing.T) {
	paths := []string{newTestDisk(t, testOwner), newTestDisk(t, testOwner)}
	disks := newTestDiskSet(t, osFileSystem{})
	disks.allowSharedDevice = false
	require.ErrorContains(t, disks.openDisks(paths), "on one device")
	second := disks.getReports()[1]
	require.True(t, second.Failed)
	_, err := disks.getReadable(second.Id)
	require.NoError(t, err, "its fragments are still read")
}

func TestDiskMountedBetweenChecksIsNotChanged(t *testing.T) {
	path, pilot := newTestDisk(t, testOwner), newTestDisk(t, disklabel.Owner{Federation: "pilot", Site: testSite})
	disks := newTestDiskSet(t, osFileSystem{})
	require.NoError(t, disks.openDisks([]string{path}))
	fragmentPath := addFragmentFile(t, path)
	addFragmentFile(t, pilot)
	require.NoError(t, os.Rename(path, filepath.Join(t.TempDir(), "unmounted")))
	require.NoError(t, os.Rename(pilot, path))

	require.Error(t, disks.files.Remove(fragmentPath))
	require.Error(t, disks.files.Rename(fragmentPath, fragmentPath+replacementSuffix))
	_, err := disks.files.Create(fragmentPath + replacementSuffix)
	require.Error(t, err)
	require.FileExists(t, fragmentPath)
	require.NoFileExists(t, fragmentPath+replacementSuffix)
}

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
	for _, added := range f.server.disks.setPaths(slices.Concat([]string{own, foreign}, f.diskPaths[1:])) {
		go f.server.monitorDisk(t.Context(), added)
	}
	f.waitUntil(func(*storetest.State) bool {
		label, err := disklabel.Read(own)
		return err == nil && label.Owner == testOwner && len(f.server.disks.listWarnings()) == 1
	})
	label, err := disklabel.Read(own)
	require.NoError(t, err)
	require.NoError(t, f.server.updateLabel(&disk{path: own}, label.ID))
	require.FileExists(t, filepath.Join(own, disklabel.BindingFileName), "the label keeps its format in version 1")
	require.Contains(t, f.server.disks.listWarnings()[0].Message, fmt.Sprintf("%q is left untouched", foreign))
	require.FileExists(t, (&disk{path: foreign}).getFragmentPath(stripe.Id))
	require.NoFileExists(t, filepath.Join(foreign, disklabel.BindingFileName))
}

// probedFileSystem runs probe in place of the probes of the disk at path.
type probedFileSystem struct {
	osFileSystem
	path  string
	probe func() error
}

func (f probedFileSystem) ProbeDevice(path string) error {
	if path == f.path {
		return f.probe()
	}
	return f.osFileSystem.ProbeDevice(path)
}

func TestProbeFailureFailsIdleDisk(t *testing.T) {
	path := newTestDisk(t, testOwner)
	var failure error
	disks := newTestDiskSet(t, probedFileSystem{path: path, probe: func() error { return failure }})
	require.NoError(t, disks.openDisks([]string{path}))
	for _, failure = range []error{syscall.EIO, nil, syscall.EROFS, syscall.ENOSPC} {
		disks.probeDisk(disks.listAll()[0], nil)
		_ = disks.checkDisk(disks.listAll()[0]) // The cached label does not clear the failure.
		expected := slices.Contains([]error{syscall.EIO, syscall.EROFS}, failure)
		require.Equal(t, expected, disks.getReports()[0].Failed, failure)
		require.Equal(t, expected, len(disks.listWarnings()) == 1, failure)
	}
}

func TestHungProbeFailsOnlyItsDisk(t *testing.T) {
	paths := []string{newTestDisk(t, testOwner), newTestDisk(t, testOwner)}
	var probeCount atomic.Int32
	release := make(chan struct{})
	disks := newTestDiskSet(t, probedFileSystem{path: paths[0], probe: func() error {
		probeCount.Add(1)
		<-release
		return nil
	}})
	require.NoError(t, disks.openDisks(paths))
	hung := disks.listAll()[0]
	go (&server{disks: disks, trust: identity.NewTrust(nil)}).monitorDisk(t.Context(), hung)
	require.Eventually(t, func() bool { return probeCount.Load() > 0 }, waitTimeout, time.Millisecond)
	require.NoError(t, disks.checkDisk(hung))
	disks.mutex.Lock()
	hung.checkStart = hung.checkStart.Add(-diskCheckTimeout)
	disks.mutex.Unlock()

	require.ErrorContains(t, disks.checkDisk(hung), "has not responded")
	require.NoError(t, disks.checkDisk(disks.listAll()[1]))
	require.Len(t, disks.listWritable(), 1)
	require.Equal(t, "disk_hung", disks.listWarnings()[0].Kind)
	require.EqualValues(t, 1, probeCount.Load())
	close(release)
	require.Eventually(t, func() bool { return len(disks.listWritable()) == 2 }, waitTimeout, time.Millisecond)
}

func TestLatencyMonitor(t *testing.T) {
	const fast, slow = 10 * time.Millisecond, 2 * time.Second
	for name, test := range map[string]struct {
		latencies []time.Duration
		other     time.Duration
		expected  bool
	}{
		"slower than the others": {[]time.Duration{slow, slow, slow}, fast, true},
		"isolated delays":        {[]time.Duration{slow, slow, fast, slow, slow}, fast, false},
		"all disks under load":   {[]time.Duration{slow, slow, slow}, time.Second, false},
		"all disks unusable":     {[]time.Duration{6 * slow, 6 * slow, 6 * slow}, 6 * slow, true},
		"one fast probe":         {[]time.Duration{slow, slow, slow, fast}, fast, true},
		"recovered":              {[]time.Duration{slow, slow, slow, fast, fast, fast}, fast, false},
	} {
		var monitor latencyMonitor
		for _, latency := range test.latencies {
			monitor.addProbe(latency, []time.Duration{test.other})
		}
		require.Equal(t, test.expected, monitor.isSlow, name)
	}
}
