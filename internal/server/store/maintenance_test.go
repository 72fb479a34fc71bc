package store

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/server/store/correction"
	"github.com/fedstore/fedstore/internal/server/store/disk"
	"github.com/fedstore/fedstore/internal/server/store/fragment"
	"github.com/fedstore/fedstore/internal/server/store/reconcile"
	"github.com/fedstore/fedstore/internal/server/store/scrub"
	"github.com/fedstore/fedstore/internal/server/store/storetest"
)

// maintenanceFixture is a store whose reconciliations, scrubs and retries run only when the test calls them.
type maintenanceFixture struct {
	*fixture
	system *operationFileSystem
	damage *damageCounter
}

type damageCounter struct {
	pb.RepairClient
	reportCount atomic.Int64
	lastRowMask atomic.Uint64
	// blockedReports, if set, receives a value for each report, which then blocks until it is cancelled.
	blockedReports chan struct{}
}

func (c *damageCounter) ReportDamage(ctx context.Context, request *pb.ReportDamageRequest, _ ...grpc.CallOption) (*pb.Empty, error) {
	c.lastRowMask.Store(request.Groups[0].RowMask)
	c.reportCount.Add(1)
	if c.blockedReports != nil {
		c.blockedReports <- struct{}{}
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return &pb.Empty{}, nil
}

func newMaintenanceFixture(t *testing.T) *maintenanceFixture {
	return startMaintenanceFixture(t, version.Supported)
}

func startMaintenanceFixture(t *testing.T, federationVersion uint32) *maintenanceFixture {
	t.Parallel()
	f := &maintenanceFixture{system: &operationFileSystem{}, damage: &damageCounter{}}
	f.fixture = startFixture(t, func(s *server) func(context.Context) error {
		f.system.FileSystem, f.damage.RepairClient = s.disks.Files, s.views.Repair
		s.disks.Files, s.views.Repair = f.system, f.damage
		return s.runWithoutMaintenance
	})
	f.activateVersion(federationVersion)
	f.core.Update(func(state *storetest.State) { state.ListsStoreGroups = true })
	return f
}

// commitStripe returns a committed stripe with fragments on the first four disks, or else the last four.
func (f *maintenanceFixture) commitStripe(payloadSize uint64, usesLastDisk bool) *pb.Stripe {
	stripe, stream := f.reserveStripe(payloadSize)
	if usesLastDisk {
		stripe = f.updateStripe(stripe.Id, func(state *storetest.State, stripe *pb.Stripe) {
			stripe.Groups[0].Fragments[0].DiskId = state.Reports[testSite].Disks[4].Id
		})
	}
	acknowledgement, err := f.uploadGroup(stripe, 0, stream)
	require.NoError(f, err)
	f.waitUntilUnlocked(stripe)
	return f.updateStripe(stripe.Id, func(_ *storetest.State, stripe *pb.Stripe) {
		stripe.State, stripe.Groups[0].Fragments = pb.StripeState_STRIPE_STATE_COMMITTED, acknowledgement.Fragments
	})
}

func (f *maintenanceFixture) waitUntilUnlocked(stripe *pb.Stripe) {
	if holder := f.server.disks.Locks.GetHolder(stripe.Id); holder != nil {
		<-holder.Released
	}
}

// diskImage has the content of the fragment files by path.
type diskImage map[string]string

func (f *maintenanceFixture) takeImage() diskImage {
	image := diskImage{}
	for _, diskPath := range f.diskPaths {
		paths, err := filepath.Glob(filepath.Join(diskPath, disk.FragmentDirectoryName, "*", "*"))
		require.NoError(f, err)
		for _, path := range paths {
			data, err := os.ReadFile(path)
			require.NoError(f, err)
			image[path] = string(data)
		}
	}
	return image
}

// restoreImage also makes the store forget its failures and its header caches.
func (f *maintenanceFixture) restoreImage(image diskImage) {
	s := f.server
	for _, target := range s.disks.ListAll() {
		paths, _ := filepath.Glob(filepath.Join(target.Path, disk.FragmentDirectoryName, "*"))
		for _, path := range append(paths, filepath.Join(target.Path, fragment.HeaderCacheName)) {
			require.NoError(f, os.RemoveAll(path))
		}
	}
	for path, data := range image {
		require.NoError(f, os.MkdirAll(filepath.Dir(path), disk.DirectoryMode))
		require.NoError(f, os.WriteFile(path, []byte(data), disk.FileMode))
	}
	s.disks.ResetFailures()
	f.removeRetries()
	f.damage.reportCount.Store(0)
}

func (f *maintenanceFixture) removeRetries() {
	for stripeID := range f.server.corrector.GetPending() {
		f.server.corrector.RemoveRetry(stripeID)
	}
}

func (f *maintenanceFixture) reconcileDisks() error {
	_, err := f.server.reconciler.ReconcileDisks(f.Context())
	return err
}

// scrubDisks runs one pass over each disk in turn.
func (f *maintenanceFixture) scrubDisks() (err error) {
	for _, report := range f.server.disks.GetReports() {
		f.server.scrubber.SetState(report.Id, scrub.State{})
		err = errors.Join(err, f.server.scrubber.ScrubDiskIfDue(f.Context(), report.Id))
	}
	return err
}

func (f *maintenanceFixture) listWarningKinds(now time.Time) (kinds []string) {
	for _, warning := range f.server.listMaintenanceWarnings(now) {
		kinds = append(kinds, warning.Kind)
	}
	return slices.Compact(kinds)
}

// hasStartedRepair reports whether the store has told the core of a failed disk or a damaged group.
func (f *maintenanceFixture) hasStartedRepair() bool {
	return len(f.server.disks.ListWritable()) < len(f.diskPaths) || f.damage.reportCount.Load() > 0
}

// failEachOperation runs work from the image initial, once for each operation and error. The result must be
// the fault-free one, which is expected, or a reported error. A file that is right at the start stays so.
func (f *maintenanceFixture) failEachOperation(initial, expected diskImage, expectedKinds []string, work func() error) {
	f.server.reconciler.RecordPass(time.Now(), time.Hour)
	f.restoreImage(initial)
	f.system.startRecording(nil)
	require.NoError(f, work())
	operations := f.system.startRecording(nil)
	require.True(f, maps.Equal(expected, f.takeImage()), "fault-free outcome")
	for _, kind := range expectedKinds {
		require.True(f, slices.ContainsFunc(operations, func(o operation) bool { return o.kind == kind }), "no %s", kind)
	}
	for _, failed := range operations {
		for _, number := range []syscall.Errno{syscall.EIO, syscall.EBADMSG, syscall.ENOSPC} {
			name := fmt.Sprintf("%v in %v", number, failed)
			f.restoreImage(initial)
			f.system.startRecording(func(current operation) error {
				if current == failed {
					return number
				}
				return nil
			})
			err := work()
			require.Contains(f, f.system.startRecording(nil), failed)
			actual, hasWarning := f.takeImage(), len(f.listWarningKinds(time.Now())) > 0
			isReported := err != nil || hasWarning || f.hasStartedRepair()
			require.True(f, isReported || maps.Equal(expected, actual), "%s went unreported", name)
			require.False(f, number == syscall.ENOSPC && f.hasStartedRepair(), "%s started a repair", name)
			require.False(f, number == syscall.ENOSPC && err != nil && !hasWarning, "%s raised no warning", name)
			for path, data := range initial {
				require.True(f, data != expected[path] || data == actual[path], "%s damaged %s", name, path)
			}
			if isReported && !f.hasStartedRepair() {
				require.NoError(f, work(), name)
				require.True(f, maps.Equal(expected, f.takeImage()), "%s had a lasting effect", name)
			}
		}
	}
	f.Logf("%d operations", len(operations))
}

// flipLastBit damages the last cell of an intact fragment file.
func flipLastBit(data string) string {
	damaged := []byte(data)
	header, _ := erasure.ParseHeaderPrefix(damaged)
	damaged[header.Geometry.GetBodySize()-1] ^= 1
	return string(damaged)
}

// markIncomplete returns the fragment as it was just before its final header was written.
func markIncomplete(t require.TestingT, data string) string {
	header, err := erasure.ParseHeader([]byte(data))
	require.NoError(t, err)
	header.Hash, header.Checksums = [32]byte{}, nil
	return string(header.Encode()) + data[header.Geometry.GetHeaderSize():]
}

func TestEachFailureDuringAWrite(t *testing.T) {
	f := newMaintenanceFixture(t)
	stripe, stream := f.reserveAndUpload(5000)
	expected := f.takeImage()
	// An earlier attempt left an intact, a corrupt and an incomplete fragment, and one on another disk.
	getPath := func(diskIndex int) string { return f.getFragmentPath(stripe, diskIndex) }
	initial := diskImage{
		getPath(0): expected[getPath(0)], getPath(1): flipLastBit(expected[getPath(1)]),
		getPath(2): markIncomplete(t, expected[getPath(2)]), getPath(4): expected[getPath(3)],
	}
	kinds := []string{"read", "write", "sync", "close", "mkdir", "rename", "remove", "sync directory"}
	f.failEachOperation(initial, expected, kinds, func() error {
		_, err := f.uploadGroup(stripe, 0, stream)
		f.waitUntilUnlocked(stripe)
		require.True(t, err != nil || maps.Equal(expected, f.takeImage()), "acknowledged without the fragments")
		return err
	})
}

func TestEachFailureDuringAScrub(t *testing.T) {
	f := newMaintenanceFixture(t)
	first, last := f.commitStripe(5000, false), f.commitStripe(5000, true)
	expected, initial := f.takeImage(), f.takeImage()
	for _, path := range []string{f.getFragmentPath(first, 1), f.getFragmentPath(last, 4)} {
		initial[path] = flipLastBit(initial[path])
	}
	f.failEachOperation(initial, expected, []string{"read", "write", "sync", "close", "rename"}, f.scrubDisks)
}

func TestEachFailureDuringAReconciliation(t *testing.T) {
	f := newMaintenanceFixture(t)
	stripe := f.commitStripe(5000, false)
	expected := f.takeImage()
	orphan, _ := f.reserveAndUpload(5000)
	f.core.Update(func(state *storetest.State) { delete(state.Stripes, orphan.Id) })
	initial, orphanPath, path := maps.Clone(expected), f.getFragmentPath(orphan, 0), f.getFragmentPath(stripe, 2)
	initial[orphanPath], initial[path] = f.takeImage()[orphanPath], markIncomplete(t, initial[path])
	f.failEachOperation(initial, expected, []string{"list", "stat", "read", "write", "sync", "close"}, f.reconcileDisks)
}

func TestReconciliationReadsOnlyChangedHeaders(t *testing.T) {
	f := newMaintenanceFixture(t)
	stripe, other := f.commitStripe(threeRowSize, false), f.commitStripe(threeRowSize, false)
	expected, path := f.takeImage(), f.getFragmentPath(stripe, 1)
	for name, data := range map[string]string{
		"incomplete": markIncomplete(t, expected[path]), "truncated": expected[path][:len(expected[path])-1],
		"other position": expected[f.getFragmentPath(stripe, 2)], "other stripe": expected[f.getFragmentPath(other, 1)],
	} {
		require.NoError(t, f.reconcileDisks())
		f.system.startRecording(nil)
		require.NoError(t, f.reconcileDisks())
		for _, performed := range f.system.startRecording(nil) {
			isCacheRead := performed.kind != "create" && strings.HasSuffix(performed.path, fragment.HeaderCacheName)
			require.True(t, performed.kind == "list" || performed.kind == "stat" || isCacheRead, "%v", performed)
		}
		require.NoError(t, os.WriteFile(path+".restored", []byte(data), disk.FileMode))
		require.NoError(t, os.Rename(path+".restored", path))
		require.NoError(t, f.reconcileDisks())
		require.True(t, maps.Equal(expected, f.takeImage()), "%s fragment was not corrected", name)
	}

	// The files are unchanged, but the manifest now expects two of them on each other's disks.
	require.NoError(t, f.reconcileDisks())
	f.updateStripe(stripe.Id, func(_ *storetest.State, stripe *pb.Stripe) {
		fragments := stripe.Groups[0].Fragments
		fragments[0].DiskId, fragments[1].DiskId = fragments[1].DiskId, fragments[0].DiskId
	})
	f.system.startRecording(nil)
	_ = f.reconcileDisks()
	require.Contains(t, f.system.startRecording(nil), operation{kind: "open", path: path})
}

func TestCompleteHeaderFollowsASyncOfTheCells(t *testing.T) {
	f := newMaintenanceFixture(t)
	// Only the first size is preallocated.
	for _, payloadSize := range []uint64{16 * 6 * erasure.MaxCellSize, threeRowSize, 5000} {
		path := f.getFragmentPath(f.commitStripe(payloadSize, false), 0)
		var kinds []string
		for _, performed := range f.system.startRecording(nil) {
			if performed.path == path && (performed.kind == "write" || performed.kind == "sync") {
				kinds = append(kinds, performed.kind)
			}
		}
		require.Equal(t, []string{"write", "sync", "write", "sync"}, kinds[len(kinds)-4:], "%d bytes", payloadSize)
	}
}

func TestOnlyDamageStartsARepair(t *testing.T) {
	f := newMaintenanceFixture(t)
	stripe := f.commitStripe(5000, false)
	image := f.takeImage()
	f.server.reconciler.RecordPass(time.Now(), time.Hour)
	for number, isDamage := range map[syscall.Errno]bool{
		syscall.EIO: true, syscall.EBADMSG: true, syscall.Errno(117): true, // EUCLEAN on Linux
		syscall.ENOTDIR: true, syscall.EACCES: false, syscall.EPERM: false, syscall.EMFILE: false, syscall.ENOMEM: false,
	} {
		for _, work := range []func() error{f.scrubDisks, f.reconcileDisks} {
			f.restoreImage(image)
			f.system.startRecording(func(current operation) error {
				paths := []string{f.getFragmentPath(stripe, 0), f.getFragmentPath(stripe, 1)}
				if current.kind == "read" && slices.Contains(paths, current.path) {
					return number
				}
				return nil
			})
			_ = work()
			require.Equal(t, isDamage, f.hasStartedRepair(), "repair after %v", number)
			hasWarning := slices.Contains(f.listWarningKinds(time.Now()), "disk_access_refused")
			require.Equal(t, !isDamage, hasWarning, "warning after %v", number)
		}
	}
}

func TestFailedCorrectionIsRetried(t *testing.T) {
	f := newMaintenanceFixture(t)
	path := f.getFragmentPath(f.commitStripe(5000, false), 0)
	expected := f.takeImage()
	require.NoError(t, os.WriteFile(path, []byte(flipLastBit(expected[path])), disk.FileMode))
	f.system.startRecording(func(operation) error { return syscall.EMFILE })
	require.NoError(t, f.scrubDisks())
	require.Contains(t, f.listWarningKinds(time.Now()), "correction_failed")

	f.system.startRecording(nil)
	var retrying sync.WaitGroup
	t.Cleanup(retrying.Wait)
	retrying.Go(func() { f.server.corrector.RunCorrectionRetries(t.Context()) })
	f.waitUntil(func(*storetest.State) bool { return len(f.server.corrector.ListWarnings()) == 0 })
	require.True(t, maps.Equal(expected, f.takeImage()))
}

func TestDisksAreScrubbedIndependently(t *testing.T) {
	f := newMaintenanceFixture(t)
	first, last := f.commitStripe(5000, false), f.commitStripe(5000, true)
	expected, blockedPath, path := f.takeImage(), f.getFragmentPath(first, 0), f.getFragmentPath(last, 4)
	require.NoError(t, os.WriteFile(path, []byte(flipLastBit(expected[path])), disk.FileMode))
	unblocked := make(chan struct{})
	f.system.startRecording(func(current operation) error {
		if current.path == blockedPath {
			<-unblocked
		}
		return nil
	})
	var scrubbing sync.WaitGroup
	t.Cleanup(scrubbing.Wait)
	scrubbing.Go(func() { f.server.scrubber.RunScrubs(t.Context()) })
	f.waitUntil(func(*storetest.State) bool {
		data, _ := os.ReadFile(path)
		return string(data) == expected[path]
	})
	require.Zero(t, f.server.getMaintenanceTimes().ScrubEndNs)
	close(unblocked)
	f.waitUntil(func(*storetest.State) bool { return f.server.getMaintenanceTimes().ScrubEndNs > 0 })
	f.waitUntil(func(*storetest.State) bool {
		var saved map[uint64]scrub.State
		encoded, _ := f.runtime.State.Read("disk-scrubs")
		return json.Unmarshal(encoded, &saved) == nil && !saved[first.Groups[0].Fragments[0].DiskId].LastEnd.IsZero()
	})
}

func TestOverduePassesRaiseWarnings(t *testing.T) {
	f := newMaintenanceFixture(t)
	require.Equal(t, []string{"reconciliation_overdue"}, f.listWarningKinds(time.Now().Add(2*reconcile.MinInterval)))
	require.NoError(t, f.scrubDisks())
	f.server.reconciler.RecordPass(time.Now(), reconcile.MaxInterval)
	require.Empty(t, f.listWarningKinds(time.Now().Add(reconcile.MaxInterval)))
	require.Equal(t, []string{"reconciliation_overdue", "scrub_overdue"},
		f.listWarningKinds(time.Now().Add(f.runtime.Config.GetScrubInterval()+scrub.GracePeriod)))
}

func TestDamagedDirectoryCostsOnlyItsOwnFragments(t *testing.T) {
	f := newMaintenanceFixture(t)
	unlisted, unreachable := f.commitStripe(5000, false), f.commitStripe(5000, false)
	image, unlistedPath := f.takeImage(), f.getFragmentPath(unlisted, 0)
	directory := filepath.Dir(unlistedPath)
	for name, work := range map[string]func() error{"scrub": f.scrubDisks, "reconciliation": f.reconcileDisks} {
		f.restoreImage(image)
		// The damage follows the directory through its renaming.
		damaged, err := os.Stat(directory)
		require.NoError(t, err)
		before, err := os.Stat(unlistedPath)
		require.NoError(t, err)
		f.system.startRecording(func(current operation) error {
			parent, isAffected := current.path, current.kind == "list"
			if strings.HasPrefix(filepath.Base(current.path), fmt.Sprint(unreachable.Id)) {
				parent, isAffected = filepath.Dir(current.path), true
			}
			if info, err := os.Stat(parent); isAffected && err == nil && os.SameFile(info, damaged) {
				return syscall.EBADMSG
			}
			return nil
		})
		require.NoError(t, errors.Join(work(), f.reconcileDisks(), f.reconcileDisks()), name)
		require.False(t, f.hasStartedRepair(), name)
		actual := f.takeImage()
		delete(actual, filepath.Join(directory+disk.DamagedSuffix, fmt.Sprint(unreachable.Id)))
		require.True(t, maps.Equal(image, actual), name)
		after, err := os.Stat(unlistedPath)
		require.NoError(t, err)
		require.True(t, os.SameFile(before, after), "a readable fragment was rebuilt in the %s", name)
		require.Contains(t, f.listWarningKinds(time.Now()), "directory_damaged")
	}
}

func TestCheckIsPacedForEachDisk(t *testing.T) {
	reader, now := (&checker{}).newCheckReader(&pb.CheckOptions{DiskBytesPerSecond: 1000}), time.Now()
	require.Zero(t, reader.reserveRead(1, 2000, now))
	require.Zero(t, reader.reserveRead(2, 500, now))
	require.Equal(t, 2*time.Second, reader.reserveRead(1, 1000, now))
	require.Equal(t, 2*time.Second, reader.reserveRead(1, 1000, now.Add(time.Second)))
	// An idle period earns no burst.
	require.Zero(t, reader.reserveRead(2, 1000, now.Add(time.Hour)))
	require.Equal(t, time.Second, reader.reserveRead(2, 1000, now.Add(time.Hour)))
}

func TestReadErrorDoesNotDeleteTheOnlyCopy(t *testing.T) {
	f := newMaintenanceFixture(t)
	stripe := f.commitStripe(5000, false)
	// The misplaced file is the only copy, and local parity cannot replace it.
	image, path := f.takeImage(), f.getFragmentPath(stripe, 4)
	image[path] = image[f.getFragmentPath(stripe, 0)]
	delete(image, f.getFragmentPath(stripe, 0))
	delete(image, f.getFragmentPath(stripe, 1))
	f.restoreImage(image)
	f.system.startRecording(func(current operation) error {
		if current.kind == "read" && current.path == path {
			return syscall.EIO
		}
		return nil
	})
	_ = f.server.corrector.CorrectStripe(t.Context(), stripe.Id, correction.RemoveOrphans)
	require.FileExists(t, path)
	require.Contains(t, f.listWarningKinds(time.Now()), "unreadable_file_kept")
}
