package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fedstore/fedstore/internal/base/blockdevice"
	"github.com/fedstore/fedstore/internal/base/disklabel"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

const (
	// diskCheckInterval bounds how long an idle disk can be gone unnoticed. A failed operation
	// triggers a check at once.
	diskCheckInterval = 2 * time.Second
	// diskCheckTimeout is how long a check may block before its disk is reported as failed.
	diskCheckTimeout = 30 * time.Second
	// startCheckTimeout is how long one disk may delay the start of the store.
	startCheckTimeout = 5 * time.Second
	// directoryIDBitCount puts at most 2^20 consecutive stripe IDs in one directory.
	directoryIDBitCount = 20
	// replacementSuffix marks a file that will be renamed over a damaged copy of the same fragment.
	replacementSuffix = ".new"
)

var (
	errUnchecked    = errors.New("the disk has not been checked yet")
	errSharedDevice = errors.New("use separate devices, or set allow_shared_device for a test")
)

// disk is one configured path. Fields other than path, hold and monitorWakeup require diskSet.mutex.
type disk struct {
	// manifestMutex orders the write of a manifest copy with its deletion.
	manifestMutex sync.Mutex

	path string
	// id is from the last valid label, and 0 if there never was one.
	id    uint64
	usage deviceUsage
	// devices are the physical devices beneath path.
	devices []string
	// ownedID is the last ID that was shown to belong to the store, whether or not its label says so.
	ownedID uint64
	hold    diskHold
	// sharingFailure is set while the disk is on the device of another, and probeFailure is the result
	// of the last probe. Neither stops reads.
	sharingFailure, probeFailure error
	latency                      latencyMonitor
	// lastSampleEnd is the end of the last probe that was added to latency.
	lastSampleEnd time.Time
	// checkFailure is the result of the last check.
	checkFailure error
	// writeFailure is the first write or sync error. The kernel may have dropped the pages, so it
	// lasts until the store restarts or the disk is replaced.
	writeFailure error
	// checkStart is zero unless a periodic check is running.
	checkStart time.Time
	// revokedChangeCount is the number of running calls of changeName whose lock has been revoked.
	revokedChangeCount int
	// syncedDirectory is a stripe directory whose own entry is known to be durable.
	syncedDirectory string
	confirmation    diskConfirmation
	// replacements has its own mutex.
	replacements directoryReplacements
	// requestedProbe is nil unless a caller waits for a probe that has not begun. monitorWakeup announces it.
	requestedProbe, monitorWakeup chan struct{}
}

func newUncheckedDisk(path string) *disk {
	return &disk{path: path, checkFailure: errUnchecked, monitorWakeup: make(chan struct{}, 1)}
}

func (d *disk) isCheckOverdue() bool {
	return !d.checkStart.IsZero() && time.Since(d.checkStart) > diskCheckTimeout
}

// checkResponsive returns an error while a periodic check is overdue, or a revoked change may still take effect.
func (d *disk) checkResponsive() error {
	if d.isCheckOverdue() || d.revokedChangeCount > 0 {
		return fmt.Errorf("disk %q has not responded for %v", d.path, diskCheckTimeout)
	}
	return nil
}

func (d *disk) getFailure() error {
	return cmp.Or(d.checkResponsive(), errors.Join(d.checkFailure, d.writeFailure, d.sharingFailure, d.probeFailure))
}

// getFragmentPath returns the only name that a fragment of stripeID can have on the disk, so the
// disk cannot hold two of them.
func (d *disk) getFragmentPath(stripeID uint64) string {
	return filepath.Join(d.path, fragmentDirectoryName, fmt.Sprintf("%x", stripeID>>directoryIDBitCount), fmt.Sprint(stripeID))
}

// diskSet tracks the identity and health of a store's disks.
type diskSet struct {
	files             fileSystem
	owner             disklabel.Owner
	allowSharedDevice bool
	logger            *slog.Logger
	// changed receives a value when a disk fails, returns or is replaced.
	changed chan struct{}
	// attached receives a value when a disk becomes usable.
	attached chan struct{}
	problems recentProblems
	mutex    sync.Mutex
	disks    []*disk
	// replacedDisks were unmounted while they hung. Calls on them may still be blocked.
	replacedDisks []*disk
}

// openDisks checks every path. A disk that is missing, damaged, hung or not the store's starts as
// failed. Only a configuration in which no two disks are independent is an error.
func (s *diskSet) openDisks(paths []string) error {
	if len(paths) == 0 {
		return errcode.New(errcode.Invalid, "the store's configuration lists no disks")
	}
	s.changed, s.attached = make(chan struct{}, 1), make(chan struct{}, 1)
	s.files = heldFileSystem{s.files, s}
	var sharingFailures []error
	for _, added := range s.setPaths(paths) {
		result := make(chan error, 1)
		go func() { result <- s.checkDisk(added) }()
		select {
		case err := <-result:
			if errors.Is(err, errSharedDevice) {
				sharingFailures = append(sharingFailures, err)
			}
		case <-time.After(startCheckTimeout):
		}
	}
	if len(paths) > 1 && len(sharingFailures) == len(paths)-1 {
		return sharingFailures[0]
	}
	return nil
}

// setPaths makes paths the set's disks. It returns the new ones, which are unusable until checked.
func (s *diskSet) setPaths(paths []string) (added []*disk) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := s.disks
	s.disks = nil
	for _, path := range paths {
		if index := slices.IndexFunc(previous, func(candidate *disk) bool { return candidate.path == path }); index >= 0 {
			s.disks, previous = append(s.disks, previous[index]), slices.Delete(previous, index, index+1)
		} else {
			added = append(added, newUncheckedDisk(path))
			s.disks = append(s.disks, added[len(added)-1])
		}
	}
	notifyChannel(s.changed)
	return added
}

func (s *diskSet) listAll() []*disk {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.disks)
}

// checkDisk reads the disk's label and usage, updates its state, and returns why it is unusable.
// These reads are cached; probeDisk tests the device.
func (s *diskSet) checkDisk(target *disk) error {
	s.mutex.Lock()
	ownedID, err := target.ownedID, target.checkResponsive()
	s.mutex.Unlock()
	if err != nil {
		return err // This call would block too.
	}
	label, devices, err := s.claimDisk(target, ownedID)
	var usage deviceUsage
	if err == nil {
		usage, err = s.files.GetUsage(filepath.Join(target.path, fragmentDirectoryName))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.problems.addIfResourceError(err)
	// A label that may not be read fails the disk: the mount point of an absent disk can be inaccessible.
	if isExhaustionError(err) && target.id != 0 {
		return err // says nothing about the disk
	}
	if errors.Is(err, errUnbound) && errors.Is(target.checkFailure, errForeignFragments) {
		err = target.checkFailure
	}
	previousID, wasUsable, isFirstCheck := target.id, target.getFailure() == nil, errors.Is(target.checkFailure, errUnchecked)
	if err == nil {
		err = s.checkUniqueID(target, label.ID)
	}
	target.checkFailure, target.sharingFailure = err, nil
	if err == nil {
		if target.id != label.ID {
			target.writeFailure, target.syncedDirectory = nil, ""
			target.probeFailure, target.latency = nil, latencyMonitor{}
		}
		target.id, target.ownedID, target.usage, target.devices = label.ID, label.ID, usage, devices
		target.sharingFailure = s.checkIndependence(target)
	}
	failure := target.getFailure()
	// Another image of the disk may have been mounted between two checks.
	isRemounted := target.hold.isNew.Swap(false) && failure == nil
	isChanged := wasUsable != (failure == nil) || previousID != target.id || isRemounted
	if isFirstCheck && !errors.Is(err, errUnbound) || isChanged {
		s.announceChange(target)
	}
	return failure
}

// checkUniqueID requires s.mutex.
func (s *diskSet) checkUniqueID(target *disk, id uint64) error {
	for _, other := range s.disks {
		if other != target && other.checkFailure == nil && other.id == id {
			return errcode.New(errcode.Invalid, "disks %q and %q have the same ID %d: one is a copy of the other",
				other.path, target.path, id)
		}
	}
	return nil
}

// checkIndependence refuses a disk on the device of one that was accepted earlier. It requires s.mutex.
func (s *diskSet) checkIndependence(target *disk) error {
	for _, other := range s.disks {
		if s.allowSharedDevice || other == target || other.checkFailure != nil || other.sharingFailure != nil {
			continue
		}
		if err := blockdevice.CheckIndependent(target.path, target.devices, other.path, other.devices); err != nil {
			return fmt.Errorf("%w: %w", err, errSharedDevice)
		}
	}
	return nil
}

// announceChange requires s.mutex.
func (s *diskSet) announceChange(target *disk) {
	if failure := target.getFailure(); failure != nil {
		s.logger.Error("disk failed", "path", target.path, "disk_id", target.id, "error", failure)
	} else {
		target.confirmation.attachmentID = newAttachmentID()
		s.logger.Info("disk is usable", "path", target.path, "disk_id", target.id)
		notifyChannel(s.attached)
	}
	notifyChannel(s.changed)
}

// notifyChannel sends on a channel of capacity 1, unless a value is already waiting.
func notifyChannel(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// recordWriteError updates target after a failed write, sync or removal, and returns the error for
// the caller's client.
func (s *diskSet) recordWriteError(target *disk, err error) error {
	if errors.Is(err, errLockRevoked) {
		return err
	}
	s.problems.addIfResourceError(err)
	isPathError := errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrExist)
	if s.checkDisk(target) == nil && !isPathError && !isResourceError(err) && !s.replaceDirectoryOf(target, err) {
		s.mutex.Lock()
		target.writeFailure = err
		s.announceChange(target)
		s.mutex.Unlock()
	}
	return errcode.New(errcode.Unavailable, "write to disk %q: %w", target.path, err)
}

// getWritable returns the disk with id, or Unavailable if it is absent or failed.
func (s *diskSet) getWritable(id uint64) (*disk, error) {
	target, err := s.getReadable(id)
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if failure := target.getFailure(); failure != nil {
		return nil, errcode.New(errcode.Unavailable, "disk %d has failed: %w", id, failure)
	}
	return target, nil
}

// getReadable is getWritable, but also returns a disk that has failed only at writing.
func (s *diskSet) getReadable(id uint64) (*disk, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, candidate := range s.disks {
		if candidate.id == id && candidate.checkFailure == nil && candidate.checkResponsive() == nil {
			return candidate, nil
		}
	}
	return nil, errcode.New(errcode.Unavailable, "disk %d is not attached or has failed", id)
}

// listWritable returns the disks that have not failed, by ID.
func (s *diskSet) listWritable() map[uint64]*disk {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	disks := map[uint64]*disk{}
	for _, candidate := range s.disks {
		if candidate.getFailure() == nil {
			disks[candidate.id] = candidate
		}
	}
	return disks
}

// confirmAttached returns an error unless target is usable and has label id at this moment.
func (s *diskSet) confirmAttached(target *disk, id uint64) error {
	if err := s.checkDisk(target); err != nil {
		return errcode.New(errcode.Unavailable, "disk %d has failed: %w", id, err)
	}
	if current, err := s.getWritable(id); current != target {
		return errcode.New(errcode.Unavailable, "disk %d is no longer at %q: %v", id, target.path, err)
	}
	return nil
}

// makeDirectory creates a stripe directory of target unless it exists.
func (s *diskSet) makeDirectory(target *disk, directory string) error {
	s.setSyncedDirectory(target, "")
	if err := s.files.MakeDirectory(directory); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// syncDirectory makes the entries of a stripe directory durable, and the directory's own entry.
func (s *diskSet) syncDirectory(target *disk, directory string) error {
	s.mutex.Lock()
	isEntrySynced := target.syncedDirectory == directory
	s.mutex.Unlock()
	if err := s.files.SyncDirectory(directory); err != nil || isEntrySynced {
		return err
	}
	if err := s.files.SyncDirectory(filepath.Dir(directory)); err != nil {
		return err
	}
	s.setSyncedDirectory(target, directory)
	return nil
}

func (s *diskSet) setSyncedDirectory(target *disk, directory string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	target.syncedDirectory = directory
}

// getReports describes every configured disk. An ID that has moved to another path is listed once.
func (s *diskSet) getReports() []*pb.DiskReport {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	attached := map[uint64]*disk{}
	for _, reported := range s.disks {
		if attached[reported.id] == nil || reported.checkFailure == nil {
			attached[reported.id] = reported
		}
	}
	reports := make([]*pb.DiskReport, len(s.disks))
	for index, reported := range s.disks {
		reports[index] = &pb.DiskReport{
			Path:          strings.ToValidUTF8(reported.path, "\uFFFD"),
			CapacityBytes: reported.usage.capacityBytes,
			FreeBytes:     reported.usage.freeBytes,
			Failed:        reported.getFailure() != nil,
			Slow:          reported.latency.isSlow,

			AttachmentId:       reported.confirmation.attachmentID,
			ReconciledLogIndex: reported.confirmation.reconciledLogIndex,
		}
		if attached[reported.id] == reported {
			reports[index].Id = reported.id
		}
	}
	return reports
}
