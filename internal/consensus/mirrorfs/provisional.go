package mirrorfs

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// Empty or stale roots may be the mount points of disks that are not mounted yet. A provisional mirror therefore yields
// to a current one: its labels are older, and it neither records itself on the spares nor changes another's label.

// minConfirmedStamp exceeds the stamps of a provisional mirror, which count milliseconds instead of nanoseconds.
const minConfirmedStamp = 1 << 50

// maxProvisionalLabelCount exceeds the labels that a stale provisional mirror writes, each of which adds 1 to its stamp.
const maxProvisionalLabelCount = 1 << 16

// ErrSuperseded means that a provisional mirror must be opened again.
var ErrSuperseded = errors.New("its metadata appeared after the core had started without any; start the core again")

// getNextStamp requires labelMutex unless f is not yet shared.
func (f *FS) getNextStamp() int64 {
	if f.isProvisional.Load() {
		return max(f.label.Stamp+1, time.Now().UnixMilli())
	}
	return max(f.label.Stamp+1, f.generationOnSpares+1, time.Now().UnixNano(), minConfirmedStamp)
}

// checkSuperseded returns ErrSuperseded if f is provisional, and the label in one of roots supersedes it.
func (f *FS) checkSuperseded(roots ...string) error {
	if !f.isProvisional.Load() {
		return nil
	}
	index := slices.IndexFunc(roots, func(root string) bool {
		found, _ := f.readLabel(root) // A root may be empty.
		return found.Stamp >= f.supersedingStamp
	})
	if index < 0 || !f.isProvisional.Load() { // Confirm may have written that label.
		return nil
	}
	return fmt.Errorf("directory %q: %w", roots[index], ErrSuperseded)
}

// Confirm makes a provisional mirror supersede all earlier ones. It must precede the first write that has to last.
func (f *FS) Confirm() error {
	if f.isConfirmed.Load() {
		return nil
	}
	if f.isProvisional.Load() {
		if err := f.CheckMembers(); err != nil {
			return err
		}
	}
	f.labelMutex.Lock()
	defer f.labelMutex.Unlock()
	if !f.isProvisional.Swap(false) {
		f.isConfirmed.Store(true)
		return nil
	}
	err := f.setMembers(f.getMembers())
	f.isProvisional.Store(err != nil)
	return err
}
