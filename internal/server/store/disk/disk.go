// Package disk tracks the identity and health of a store's disks, and guards every change to them.
//
// A disk is changed only while the store holds it, and a stripe's files only under its lock. A hung disk blocks the
// calls that use it, and no other disk.
package disk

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
	// DirectoryIDBitCount puts at most 2^20 consecutive stripe IDs in one directory.
	DirectoryIDBitCount = 20
	// ReplacementSuffix marks a file that will be renamed over a damaged copy of the same fragment.
	ReplacementSuffix = ".new"
)

var (
	errUnchecked    = errors.New("the disk has not been checked yet")
	errSharedDevice = errors.New("use separate devices, or set allow_shared_device for a test")
)

// Disk is one configured path. Fields other than path, hold and monitorWakeup require Set.mutex.
type Disk struct {
	// manifestMutex orders the write of a manifest copy with its deletion.
	manifestMutex sync.Mutex

	Path string
	// id is from the last valid label, and 0 if there never was one.
	id    uint64
	usage Usage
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
	// damageCount counts the damaged fragments, and errorCount the failed writes and probes, of the disk with id.
	damageCount, errorCount uint64
	// mismatchCount counts the damaged fragments that were missing, or had a wrong size or header.
	mismatchCount uint64
	// checkStart is zero unless a periodic check is running.
	checkStart time.Time
	// revokedChangeCount is the number of running calls of ChangeName whose lock has been revoked.
	revokedChangeCount int
	// syncedDirectory is a stripe directory whose own entry is known to be durable.
	syncedDirectory string
	confirmation    diskConfirmation
	// replacements has its own mutex.
	replacements directoryReplacements
	// requestedProbe is nil unless a caller waits for a probe that has not begun. monitorWakeup announces it.
	requestedProbe, monitorWakeup chan struct{}
}

func newUncheckedDisk(path string) *Disk {
	return &Disk{Path: path, checkFailure: errUnchecked, monitorWakeup: make(chan struct{}, 1)}
}

func (d *Disk) isCheckOverdue() bool {
	return !d.checkStart.IsZero() && time.Since(d.checkStart) > diskCheckTimeout
}

// checkResponsive returns an error while a periodic check is overdue, or a revoked change may still take effect.
func (d *Disk) checkResponsive() error {
	if d.isCheckOverdue() || d.revokedChangeCount > 0 {
		return fmt.Errorf("disk %q has not responded for %v", d.Path, diskCheckTimeout)
	}
	return nil
}

func (d *Disk) getFailure() error {
	return cmp.Or(d.checkResponsive(), errors.Join(d.checkFailure, d.writeFailure, d.sharingFailure, d.probeFailure))
}

// GetFragmentPath returns the only name that a fragment of stripeID can have on the disk, so the
// disk cannot hold two of them.
func (d *Disk) GetFragmentPath(stripeID uint64) string {
	return filepath.Join(d.Path, FragmentDirectoryName, fmt.Sprintf("%x", stripeID>>DirectoryIDBitCount), fmt.Sprint(stripeID))
}

// Set tracks the identity and health of a store's disks.
type Set struct {
	Files             FileSystem
	owner             disklabel.Owner
	allowSharedDevice bool
	Logger            *slog.Logger
	// Changed receives a value when a disk fails, returns or is replaced.
	Changed chan struct{}
	// Attached receives a value when a disk becomes usable.
	Attached chan struct{}
	Problems RecentProblems
	Locks    StripeLocks
	mutex    sync.Mutex
	disks    []*Disk
	// replacedDisks were unmounted while they hung. Calls on them may still be blocked.
	replacedDisks []*Disk
}

// NewSet returns a set without disks. allowSharedDevice accepts several disks on one device.
func NewSet(files FileSystem, owner disklabel.Owner, allowSharedDevice bool, logger *slog.Logger) *Set {
	s := &Set{Files: files, owner: owner, allowSharedDevice: allowSharedDevice, Logger: logger}
	s.Locks = StripeLocks{holders: map[uint64]*StripeLock{}, disks: s}
	return s
}

// OpenDisks checks every path. A disk that is missing, damaged, hung or not the store's starts as
// failed. Only a configuration in which no two disks are independent is an error.
func (s *Set) OpenDisks(paths []string) error {
	if len(paths) == 0 {
		return errcode.New(errcode.Invalid, "the store's configuration lists no disks")
	}
	s.Changed, s.Attached = make(chan struct{}, 1), make(chan struct{}, 1)
	s.Files = heldFileSystem{s.Files, s}
	var sharingFailures []error
	for _, added := range s.SetPaths(paths) {
		result := make(chan error, 1)
		go func() { result <- s.CheckDisk(added) }()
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

// SetPaths makes paths the set's disks. It returns the new ones, which are unusable until checked.
func (s *Set) SetPaths(paths []string) (added []*Disk) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := s.disks
	s.disks = nil
	for _, path := range paths {
		if index := slices.IndexFunc(previous, func(candidate *Disk) bool { return candidate.Path == path }); index >= 0 {
			s.disks, previous = append(s.disks, previous[index]), slices.Delete(previous, index, index+1)
		} else {
			added = append(added, newUncheckedDisk(path))
			s.disks = append(s.disks, added[len(added)-1])
		}
	}
	NotifyChannel(s.Changed)
	return added
}

func (s *Set) ListAll() []*Disk {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.disks)
}

// CheckDisk reads the disk's label and usage, updates its state, and returns why it is unusable.
// These reads are cached; probeDisk tests the device.
func (s *Set) CheckDisk(target *Disk) error {
	s.mutex.Lock()
	ownedID, err := target.ownedID, target.checkResponsive()
	s.mutex.Unlock()
	if err != nil {
		return err // This call would block too.
	}
	label, devices, err := s.claimDisk(target, ownedID)
	var usage Usage
	if err == nil {
		usage, err = s.Files.GetUsage(filepath.Join(target.Path, FragmentDirectoryName))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.Problems.AddIfResourceError(err)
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
			target.damageCount, target.errorCount, target.mismatchCount = 0, 0, 0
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
func (s *Set) checkUniqueID(target *Disk, id uint64) error {
	for _, other := range s.disks {
		if other != target && other.checkFailure == nil && other.id == id {
			return errcode.New(errcode.Invalid, "disks %q and %q have the same ID %d: one is a copy of the other",
				other.Path, target.Path, id)
		}
	}
	return nil
}

// checkIndependence refuses a disk on the device of one that was accepted earlier. It requires s.mutex.
func (s *Set) checkIndependence(target *Disk) error {
	for _, other := range s.disks {
		if s.allowSharedDevice || other == target || other.checkFailure != nil || other.sharingFailure != nil {
			continue
		}
		if err := blockdevice.CheckIndependent(target.Path, target.devices, other.Path, other.devices); err != nil {
			return fmt.Errorf("%w: %w", err, errSharedDevice)
		}
	}
	return nil
}

// announceChange requires s.mutex.
func (s *Set) announceChange(target *Disk) {
	if failure := target.getFailure(); failure != nil {
		s.Logger.Error("disk failed", "path", target.Path, "disk_id", target.id, "error", failure)
	} else {
		target.confirmation.attachmentID = newAttachmentID()
		s.Logger.Info("disk is usable", "path", target.Path, "disk_id", target.id)
		NotifyChannel(s.Attached)
	}
	NotifyChannel(s.Changed)
}

// NotifyChannel sends on a channel of capacity 1, unless a value is already waiting.
func NotifyChannel(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// RecordWriteError updates target after a failed write, sync or removal, and returns the error for
// the caller's client.
func (s *Set) RecordWriteError(target *Disk, err error) error {
	if errors.Is(err, errLockRevoked) {
		return err
	}
	s.Problems.AddIfResourceError(err)
	isPathError := errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrExist)
	if s.CheckDisk(target) == nil && !isPathError && !IsResourceError(err) && !s.replaceDirectoryOf(target, err) {
		s.mutex.Lock()
		target.writeFailure = err
		target.errorCount++
		s.announceChange(target)
		s.mutex.Unlock()
	}
	return errcode.New(errcode.Unavailable, "write to disk %q: %w", target.Path, err)
}

// GetWritable returns the disk with id, or Unavailable if it is absent or failed.
func (s *Set) GetWritable(id uint64) (*Disk, error) {
	target, err := s.GetReadable(id)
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

// GetReadable is GetWritable, but also returns a disk that has failed only at writing.
func (s *Set) GetReadable(id uint64) (*Disk, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, candidate := range s.disks {
		if candidate.id == id && candidate.checkFailure == nil && candidate.checkResponsive() == nil {
			return candidate, nil
		}
	}
	return nil, errcode.New(errcode.Unavailable, "disk %d is not attached or has failed", id)
}

// ListWritable returns the disks that have not failed, by ID.
func (s *Set) ListWritable() map[uint64]*Disk {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	disks := map[uint64]*Disk{}
	for _, candidate := range s.disks {
		if candidate.getFailure() == nil {
			disks[candidate.id] = candidate
		}
	}
	return disks
}

// ConfirmAttached returns an error unless target is usable and has label id at this moment.
func (s *Set) ConfirmAttached(target *Disk, id uint64) error {
	if err := s.CheckDisk(target); err != nil {
		return errcode.New(errcode.Unavailable, "disk %d has failed: %w", id, err)
	}
	if current, err := s.GetWritable(id); current != target {
		return errcode.New(errcode.Unavailable, "disk %d is no longer at %q: %v", id, target.Path, err)
	}
	return nil
}

// MakeDirectory creates a stripe directory of target unless it exists.
func (s *Set) MakeDirectory(target *Disk, directory string) error {
	s.setSyncedDirectory(target, "")
	if err := s.Files.MakeDirectory(directory); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// SyncDirectory makes the entries of a stripe directory durable, and the directory's own entry.
func (s *Set) SyncDirectory(target *Disk, directory string) error {
	s.mutex.Lock()
	isEntrySynced := target.syncedDirectory == directory
	s.mutex.Unlock()
	if err := s.Files.SyncDirectory(directory); err != nil || isEntrySynced {
		return err
	}
	if err := s.Files.SyncDirectory(filepath.Dir(directory)); err != nil {
		return err
	}
	s.setSyncedDirectory(target, directory)
	return nil
}

func (s *Set) setSyncedDirectory(target *Disk, directory string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	target.syncedDirectory = directory
}

// GetReports describes every configured disk. An ID that has moved to another path is listed once.
func (s *Set) GetReports() []*pb.DiskReport {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	attached := map[uint64]*Disk{}
	for _, reported := range s.disks {
		if attached[reported.id] == nil || reported.checkFailure == nil {
			attached[reported.id] = reported
		}
	}
	reports := make([]*pb.DiskReport, len(s.disks))
	for index, reported := range s.disks {
		reports[index] = &pb.DiskReport{
			Path:          strings.ToValidUTF8(reported.Path, "\uFFFD"),
			CapacityBytes: reported.usage.CapacityBytes,
			FreeBytes:     reported.usage.FreeBytes,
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

// GetFragmentDirectory returns the parent of the stripe directories.
func (d *Disk) GetFragmentDirectory() string { return filepath.Join(d.Path, FragmentDirectoryName) }
