package disk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/fedstore/fedstore/internal/base/bufferpool"
	"github.com/fedstore/fedstore/internal/base/disklabel"
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/network/identity"
)

const (
	// probeInterval bounds how long an idle disk can be dead unnoticed. A disk whose last probe failed
	// or was slow is probed at every check.
	probeInterval = 10 * time.Second
	probeFileName = "fedstore-probe"
	// probeSize is one cell, in bytes.
	probeSize = 64 << 10

	// A probe is slow if it takes over maxProbeLatency, or both over minSlowLatency and slowLatencyFactor
	// times the median of the store's other disks, which carry the same load.
	maxProbeLatency   = 10 * time.Second
	minSlowLatency    = 500 * time.Millisecond
	slowLatencyFactor = 8
	// slowProbeCount consecutive probes make a disk slow, and as many end that.
	slowProbeCount = 3
)

// latencyMonitor decides from the durations of its probes whether a disk is slow.
type latencyMonitor struct {
	last   time.Duration
	isSlow bool
	// contraryCount is the number of consecutive probes that contradict isSlow.
	contraryCount int
}

// addProbe takes the duration of a probe, and those of the last probes of the other disks.
func (m *latencyMonitor) addProbe(latency time.Duration, others []time.Duration) {
	limit := maxProbeLatency
	if len(others) > 0 {
		slices.Sort(others)
		limit = min(limit, max(minSlowLatency, slowLatencyFactor*others[len(others)/2]))
	}
	m.last = latency
	m.contraryCount++
	if isSlow := latency > limit; isSlow == m.isSlow || m.contraryCount == slowProbeCount {
		m.isSlow, m.contraryCount = isSlow, 0
	}
}

// FragmentIdentifier decides whether the fragments on a disk with an unbound label belong to this federation.
type FragmentIdentifier interface {
	SampleHeaders(files FileSystem, source *Disk) []*erasure.Header
	HasKnownFragment(ctx context.Context, diskID uint64, headers []*erasure.Header) (bool, error)
}

// Monitor watches the disks of a set.
type Monitor struct {
	disks      *Set
	trust      *identity.Trust
	identifier FragmentIdentifier
	// removedDiskIDs is from the response to the last report, and nil before the first.
	removedDiskIDs atomic.Pointer[[]uint64]
}

// NewMonitor returns a monitor that watches no disk yet.
func NewMonitor(disks *Set, trust *identity.Trust, identifier FragmentIdentifier) *Monitor {
	return &Monitor{disks: disks, trust: trust, identifier: identifier}
}

// SetRemovedDisks takes the IDs of the disks that an administrator has removed.
func (m *Monitor) SetRemovedDisks(diskIDs []uint64) { m.removedDiskIDs.Store(&diskIDs) }

// MonitorDisk checks, binds and probes target until ctx ends or the disk leaves the set. Each disk has
// one such goroutine, so a hung disk blocks one operation and no other disk.
func (m *Monitor) MonitorDisk(ctx context.Context, target *Disk) {
	defer target.hold.Close()
	go m.watchForReplacement(ctx, target)
	var nextBinding, nextProbe time.Time
	checkDisk := func() (err error) {
		m.disks.RunTimed(target, func() { err = m.disks.CheckDisk(target) })
		return err
	}
	for ctx.Err() == nil && slices.Contains(m.disks.ListAll(), target) {
		requestedProbe := m.disks.takeProbeRequest(target)
		err := checkDisk()
		isBindingDue := errors.Is(err, errUnbound) ||
			errors.Is(err, errForeignFragments) && time.Now().After(nextBinding)
		if isBindingDue && m.bindByFragments(ctx, target) {
			nextBinding = time.Now().Add(bindingRetryInterval)
			_ = checkDisk() // recorded in target
		}
		m.disks.mutex.Lock()
		id, isAccepted := target.id, target.checkFailure == nil
		isSuspect := target.probeFailure != nil || target.latency.isSlow || target.latency.contraryCount > 0
		m.disks.mutex.Unlock()
		if removedIDs := m.removedDiskIDs.Load(); isAccepted && removedIDs != nil {
			// The probe reports a disk that takes no write.
			m.disks.RunTimed(target, func() { _ = disklabel.SetRemoved(target.Path, slices.Contains(*removedIDs, id)) })
		}
		if !isAccepted {
			nextProbe = time.Time{}
		} else if requestedProbe != nil || isSuspect || time.Now().After(nextProbe) {
			nextProbe = time.Now().Add(probeInterval)
			m.disks.RunTimed(target, func() { m.disks.probeDisk(target, m.updateLabel(target, id)) })
		}
		if requestedProbe != nil {
			close(requestedProbe)
		}
		select {
		case <-ctx.Done():
		case <-target.monitorWakeup:
		case <-time.After(diskCheckInterval):
		}
	}
}

// RunTimed runs an operation of the disk's monitor. The disk has failed while that is overdue.
func (s *Set) RunTimed(target *Disk, operation func()) {
	s.mutex.Lock()
	target.checkStart = time.Now()
	s.mutex.Unlock()
	operation()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	wasHung := target.isCheckOverdue()
	target.checkStart = time.Time{}
	if wasHung {
		s.announceChange(target)
	}
}

// probeDisk tests the device and records the result. labelError is that of a preceding write of the label.
func (s *Set) probeDisk(target *Disk, labelError error) {
	start := time.Now()
	err := s.Files.ProbeDevice(target.Path)
	latency := time.Since(start)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if labelError != nil && !IsResourceError(labelError) && err == nil {
		err = labelError
	}
	if IsResourceError(err) {
		err = nil // A full disk has still answered the read.
	}
	var others []time.Duration
	for _, other := range s.disks {
		if other != target && other.getFailure() == nil {
			others = append(others, other.latency.last)
		}
	}
	wasUsable, wasSlow := target.getFailure() == nil, target.latency.isSlow
	if target.probeFailure = err; err != nil {
		target.errorCount++
	}
	// Requested probes can follow each other at once, and must not make one burst of load count several times.
	if start.Sub(target.lastSampleEnd) >= diskCheckInterval || latency > maxProbeLatency {
		target.lastSampleEnd = time.Now()
		target.latency.addProbe(latency, others)
	}
	if wasUsable != (target.getFailure() == nil) {
		s.announceChange(target)
	}
	if wasSlow != target.latency.isSlow {
		s.Logger.Warn("the latency of a disk has changed", "path", target.Path, "is_slow", !wasSlow, "latency", latency)
		NotifyChannel(s.Changed)
	}
}

// ProbeDevice reads the label and overwrites a file of its own. Only a write notices a frozen or
// read-only file system.
func (OSFileSystem) ProbeDevice(path string) error {
	// Both files are in one directory even if the disk is unmounted in between.
	root, err := os.OpenRoot(path)
	if err != nil {
		return err
	}
	defer root.Close()
	buffer := bufferpool.Get(probeSize) // page-aligned
	defer bufferpool.Put(buffer)
	clear(buffer)
	probe := func(directFlag int) error {
		label, err := root.OpenFile(disklabel.FileName, os.O_RDONLY|directFlag, 0)
		if err != nil {
			return err
		}
		defer label.Close()
		if _, err := label.Read(buffer); err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		scratch, err := root.OpenFile(probeFileName, os.O_WRONLY|os.O_CREATE|directFlag, FileMode)
		if err != nil {
			return err
		}
		_, err = scratch.Write(buffer)
		if directFlag == 0 && err == nil {
			err = scratch.Sync()
		}
		return errors.Join(err, scratch.Close())
	}
	if err = probe(openDirect); errors.Is(err, syscall.EINVAL) {
		err = probe(0) // The file system has no direct I/O.
	}
	return cmp.Or(checkDirectoryAccess(root), err)
}

// checkDirectoryAccess fails if the store may not open the directories of the fragments on a disk. Other errors
// are left to the reconciliation.
func checkDirectoryAccess(root *os.Root) error {
	entries, err := fs.ReadDir(root.FS(), FragmentDirectoryName)
	for _, entry := range entries {
		if _, parseError := strconv.ParseUint(entry.Name(), 16, 64); parseError == nil && entry.IsDir() {
			// The final dot needs the permission to search.
			directory, openError := os.Open(filepath.Join(root.Name(), FragmentDirectoryName, entry.Name()) + "/.")
			_ = directory.Close() // It may be nil.
			err = errors.Join(err, openError)
		}
	}
	if errors.Is(err, fs.ErrPermission) {
		// The cause is not wrapped, because a probe ignores resource errors.
		return fmt.Errorf("its fragments are inaccessible: %s", errcode.FormatLine(err))
	}
	return nil
}

// ListWarnings names each disk that is refused, hung, failed or slow.
func (s *Set) ListWarnings() (warnings []*pb.Warning) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, target := range s.disks {
		name, failure := fmt.Sprintf("disk %q", target.Path), target.getFailure()
		if target.id != 0 {
			name = fmt.Sprintf("disk %d at %q", target.id, target.Path)
		}
		addWarning := func(kind, format string, arguments ...any) {
			warnings = append(warnings, &pb.Warning{Kind: kind, Message: fmt.Sprintf(format, arguments...)})
		}
		switch code := errcode.Get(failure); {
		case errors.Is(failure, errUnchecked) || errors.Is(failure, errUnbound):
		case target.isCheckOverdue():
			duration := time.Since(target.checkStart).Round(time.Second)
			addWarning("disk_hung", "%s has not responded for %v", name, duration)
		case target.revokedChangeCount > 0:
			addWarning("disk_hung", "%s has not completed the creation, renaming or removal of a fragment", name)
		case code == errcode.Invalid || code == errcode.Conflict:
			addWarning("disk_refused", "%v", failure)
		case errors.Is(target.checkFailure, fs.ErrNotExist):
			addWarning("disk_failed", "%s is absent: mount or replace it, or delete it from the configuration", name)
		case failure != nil:
			addWarning("disk_failed", "%s has failed: %v", name, failure)
		case target.latency.isSlow:
			addWarning("disk_slow", "%s took %v for a probe, and gets no new fragments: check or replace it",
				name, target.latency.last.Round(time.Millisecond))
		}
	}
	return warnings
}
