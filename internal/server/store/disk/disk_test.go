package disk

import (
	"context"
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
)

const (
	testSite    = "site01"
	waitTimeout = time.Minute
)

var testOwner = disklabel.Owner{Federation: "test", Site: testSite, Node: "store"}

func newTestDisk(t *testing.T, owner disklabel.Owner) string {
	path := t.TempDir()
	_, err := AssignDisk(path, owner, nil)
	require.NoError(t, err)
	return path
}

func addFragmentFile(t *testing.T, diskPath string) string {
	path := (&Disk{Path: diskPath}).GetFragmentPath(7)
	require.NoError(t, os.MkdirAll(filepath.Dir(path), DirectoryMode))
	require.NoError(t, os.WriteFile(path, []byte("fragment"), FileMode))
	return path
}

func newTestDiskSet(t *testing.T, files FileSystem) *Set {
	disks := NewSet(files, testOwner, true, slog.New(slog.DiscardHandler))
	t.Cleanup(func() { closeHolds(disks) })
	return disks
}

func closeHolds(disks *Set) {
	for _, target := range disks.ListAll() {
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

	disks := newTestDiskSet(t, OSFileSystem{})
	require.NoError(t, disks.OpenDisks([]string{path}))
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
		require.NoError(t, os.WriteFile(filepath.Join(path, disklabel.FileName), []byte(text), FileMode))
		return path
	}
	held, duplicate := newTestDisk(t, testOwner), t.TempDir()
	require.NoError(t, newTestDiskSet(t, OSFileSystem{}).OpenDisks([]string{held}))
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
		disks := newTestDiskSet(t, OSFileSystem{})
		require.NoError(t, disks.OpenDisks([]string{good, path}), expected)
		reports, warnings := disks.GetReports(), disks.ListWarnings()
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
	disks := newTestDiskSet(t, OSFileSystem{})
	disks.allowSharedDevice = false
	require.ErrorContains(t, disks.OpenDisks(paths), "on one device")
	second := disks.GetReports()[1]
	require.True(t, second.Failed)
	_, err := disks.GetReadable(second.Id)
	require.NoError(t, err, "its fragments are still read")
}

func TestDiskMountedBetweenChecksIsNotChanged(t *testing.T) {
	path, pilot := newTestDisk(t, testOwner), newTestDisk(t, disklabel.Owner{Federation: "pilot", Site: testSite})
	disks := newTestDiskSet(t, OSFileSystem{})
	require.NoError(t, disks.OpenDisks([]string{path}))
	fragmentPath := addFragmentFile(t, path)
	addFragmentFile(t, pilot)
	require.NoError(t, os.Rename(path, filepath.Join(t.TempDir(), "unmounted")))
	require.NoError(t, os.Rename(pilot, path))

	require.Error(t, disks.Files.Remove(fragmentPath))
	require.Error(t, disks.Files.Rename(fragmentPath, fragmentPath+ReplacementSuffix))
	_, err := disks.Files.Create(fragmentPath + ReplacementSuffix)
	require.Error(t, err)
	require.FileExists(t, fragmentPath)
	require.NoFileExists(t, fragmentPath+ReplacementSuffix)
}

// probedFileSystem runs probe in place of the probes of the disk at path.
type probedFileSystem struct {
	OSFileSystem
	path  string
	probe func() error
}

func (f probedFileSystem) ProbeDevice(path string) error {
	if path == f.path {
		return f.probe()
	}
	return f.OSFileSystem.ProbeDevice(path)
}

func TestProbeFailureFailsIdleDisk(t *testing.T) {
	path := newTestDisk(t, testOwner)
	var failure error
	disks := newTestDiskSet(t, probedFileSystem{path: path, probe: func() error { return failure }})
	require.NoError(t, disks.OpenDisks([]string{path}))
	for _, failure = range []error{syscall.EIO, nil, syscall.EROFS, syscall.ENOSPC} {
		disks.probeDisk(disks.ListAll()[0], nil)
		_ = disks.CheckDisk(disks.ListAll()[0]) // The cached label does not clear the failure.
		expected := slices.Contains([]error{syscall.EIO, syscall.EROFS}, failure)
		require.Equal(t, expected, disks.GetReports()[0].Failed, failure)
		require.Equal(t, expected, len(disks.ListWarnings()) == 1, failure)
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
	require.NoError(t, disks.OpenDisks(paths))
	hung := disks.ListAll()[0]
	go NewMonitor(disks, identity.NewTrust(nil), nil).MonitorDisk(t.Context(), hung)
	require.Eventually(t, func() bool { return probeCount.Load() > 0 }, waitTimeout, time.Millisecond)
	require.NoError(t, disks.CheckDisk(hung))
	disks.mutex.Lock()
	hung.checkStart = hung.checkStart.Add(-diskCheckTimeout)
	disks.mutex.Unlock()

	require.ErrorContains(t, disks.CheckDisk(hung), "has not responded")
	require.NoError(t, disks.CheckDisk(disks.ListAll()[1]))
	require.Len(t, disks.ListWritable(), 1)
	require.Equal(t, "disk_hung", disks.ListWarnings()[0].Kind)
	require.EqualValues(t, 1, probeCount.Load())
	close(release)
	require.Eventually(t, func() bool { return len(disks.ListWritable()) == 2 }, waitTimeout, time.Millisecond)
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

func TestHungDiskIsReplacedWhileItsCallIsBlocked(t *testing.T) {
	t.Parallel()
	path, probeCalls := newTestDisk(t, testOwner), make(chan struct{}, 2)
	disks := newTestDiskSet(t, probedFileSystem{path: path, probe: func() error {
		probeCalls <- struct{}{}
		<-t.Context().Done()
		return nil
	}})
	require.NoError(t, disks.OpenDisks([]string{path}))
	hung := disks.ListAll()[0]
	go NewMonitor(disks, identity.NewTrust(nil), nil).MonitorDisk(t.Context(), hung)
	<-probeCalls
	disks.mutex.Lock()
	hung.checkStart = hung.checkStart.Add(-diskCheckTimeout)
	disks.mutex.Unlock()

	require.NoError(t, os.Rename(path, filepath.Join(t.TempDir(), "unmounted")))
	newID, err := AssignDisk(path, testOwner, nil)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return disks.ListWritable()[newID] != nil }, waitTimeout, 10*time.Millisecond)
	require.Empty(t, disks.ListWarnings())
	require.Error(t, disks.ConfirmAttached(hung, newID), "a write that resumes must not be acknowledged")
}

func TestDiskCheckDoesNotWaitForASlowDisk(t *testing.T) {
	disks := &Set{disks: []*Disk{{id: 1}, {id: 2, latency: latencyMonitor{isSlow: true}}}}
	var finishedIDs []uint64
	for diskID, finished := range disks.requestProbes([]uint64{1, 2}) {
		select {
		case <-finished:
			finishedIDs = append(finishedIDs, diskID)
		default:
		}
	}
	require.Equal(t, []uint64{2}, finishedIDs)
}

func TestLabelKeepsItsFormatInVersion1(t *testing.T) {
	path, monitor := t.TempDir(), NewMonitor(newTestDiskSet(t, OSFileSystem{}), identity.NewTrust(nil), nil)
	label, err := disklabel.Create(path, 1, testSite)
	require.NoError(t, err)
	for range 2 {
		require.NoError(t, monitor.updateLabel(&Disk{Path: path}, label.ID))
		require.FileExists(t, filepath.Join(path, disklabel.BindingFileName))
	}
}

func newSlowDisk(t *testing.T) (*Set, *Disk) {
	disks := newTestDiskSet(t, OSFileSystem{})
	require.NoError(t, disks.OpenDisks([]string{newTestDisk(t, testOwner)}))
	slow := disks.ListAll()[0]
	require.NoError(t, disks.CheckDisk(slow))
	slow.latency.isSlow = true
	return disks, slow
}

func TestDiskCheckNoticesTheFailureOfASlowDisk(t *testing.T) {
	t.Run("unmount during a probe", func(t *testing.T) {
		disks, slow := newSlowDisk(t)
		require.NoError(t, os.Rename(slow.Path, filepath.Join(t.TempDir(), "unmounted")))
		disks.checkSlowDisks(t.Context(), []uint64{slow.id})
		require.True(t, disks.GetReports()[0].Failed)
	})
	t.Run("failed write", func(t *testing.T) {
		disks, slow := newSlowDisk(t)
		require.NoError(t, os.Mkdir(filepath.Join(slow.Path, probeFileName), DirectoryMode))
		go func() {
			<-slow.monitorWakeup
			requested := disks.takeProbeRequest(slow)
			disks.probeDisk(slow, nil)
			close(requested)
		}()
		disks.checkSlowDisks(t.Context(), []uint64{slow.id})
		require.True(t, disks.GetReports()[0].Failed)
	})
	t.Run("probe that outlasts the check", func(t *testing.T) {
		disks, slow := newSlowDisk(t)
		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			<-slow.monitorWakeup
			cancel()
		}()
		disks.checkSlowDisks(ctx, []uint64{slow.id})
		require.False(t, disks.GetReports()[0].Failed)
	})
}
