package mirrorfs

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fedstore/fedstore/internal/base/diskguard"
)

const (
	// rebuildRetryInterval separates attempts to rebuild on a disk that failed the last one.
	rebuildRetryInterval = 30 * time.Second
	// spareDelay is how long a root may be unusable before a spare stands in.
	spareDelay = 4 * time.Second
)

// IsStale reports whether a spare knew of a later set of members than Open found. The files may
// then lack writes that were synced.
func (f *FS) IsStale() bool { return f.isStale }

// GetTargetCount returns the number of members that Check aims for.
func (f *FS) GetTargetCount() int { return max(len(f.roots), min(len(f.guarded.listDisks()), 2)) }

func (f *FS) exists(path string) bool {
	_, err := f.base.Stat(path)
	return err == nil
}

func (f *FS) lacksLabel(root string) bool { return !f.exists(f.base.PathJoin(root, labelName)) }

// ListFailures returns one error, which names the directory, for each root that is not a member and
// for each member that does not respond. It does not block.
func (f *FS) ListFailures() (failures []error) {
	for _, d := range f.guarded.listDisks() {
		isMember := f.isMember(d.root)
		if !isMember && !slices.Contains(f.roots, d.root) {
			continue
		}
		if !d.IsResponding() {
			failures = append(failures, fmt.Errorf("%q: %w", d.root, diskguard.ErrHung))
		} else if cause, hasFailed := f.failures.Load(d.root); !isMember && hasFailed {
			failures = append(failures, fmt.Errorf("%q is not in use: %w", d.root, cause.(error)))
		} else if !isMember {
			failures = append(failures, fmt.Errorf("%q is not in use: it is absent or outdated", d.root))
		}
	}
	return failures
}

func (f *FS) isMember(root string) bool {
	return slices.ContainsFunc(f.getMembers(), func(m *member) bool { return m.root == root })
}

// Check calls CheckMembers, rebuilds what is missing and records changes on the spares. Calls must
// not overlap.
func (f *FS) Check() error {
	if err := f.checkSuperseded(slices.Concat(f.roots, f.spares)...); err != nil {
		return err
	}
	if err := f.CheckMembers(); err != nil {
		return err
	}
	for _, root := range f.roots {
		if _, err := f.base.Stat(f.base.PathDir(root)); !f.isMember(root) && err == nil {
			f.tryRebuild(root)
		}
	}
	f.addNewSpares()
	// A member on a spare that was taken out of use stays until another has replaced it.
	outgoing := slices.DeleteFunc(slices.Clone(f.spares), func(spare string) bool {
		return !f.isMember(spare) || f.isSpareUsable(spare)
	})
	requiredCount := f.GetTargetCount() + len(outgoing)
	if f.GetMemberCount() >= f.GetTargetCount() {
		f.degradedAt = time.Time{}
	} else if f.degradedAt.IsZero() {
		f.degradedAt = time.Now()
	}
	for _, spare := range f.spares {
		if f.GetMemberCount() < requiredCount && time.Since(f.degradedAt) >= spareDelay && !f.isMember(spare) && f.createSpare(spare) == nil {
			f.tryRebuild(spare)
		}
	}
	if err := errors.Join(f.retireSpare(outgoing), f.renewStamp(stampInterval)); err != nil {
		return err
	}
	f.writeHighWaterMarks()
	return nil
}

func (f *FS) addNewSpares() {
	if f.listSpares == nil {
		return
	}
	for _, spare := range f.listSpares() {
		if !slices.Contains(f.spares, spare) && !slices.Contains(f.roots, spare) && f.isSpareUsable(spare) {
			f.addGuard(spare)
			f.spares, f.markedGeneration = append(slices.Clone(f.spares), spare), 0
		}
	}
}

func (f *FS) tryRebuild(root string) {
	if time.Since(f.failedAt[root]) < rebuildRetryInterval {
		return
	}
	err := f.rebuildMember(root)
	if err == nil {
		f.logger.Info("rebuilt the metadata mirror", "directory", root)
		return
	}
	f.logger.Warn("the metadata mirror could not be rebuilt", "directory", root, "error", err)
	if f.failedAt == nil {
		f.failedAt = map[string]time.Time{}
	}
	f.failedAt[root] = time.Now()
	f.failures.Store(root, err)
}

func (f *FS) createSpare(spare string) error {
	if !f.isSpareUsable(spare) {
		return errors.New("the disk is not mounted")
	}
	parent := f.base.PathDir(spare)
	return errors.Join(f.base.MkdirAll(spare, 0o700), f.syncDirectory(parent), f.syncDirectory(f.base.PathDir(parent)))
}

// retireSpare removes a spare from the mirror once another member has taken its place, one of outgoing first.
func (f *FS) retireSpare(outgoing []string) error {
	if f.GetMemberCount() <= f.GetTargetCount() {
		return nil
	}
	f.changeMutex.Lock()
	defer f.changeMutex.Unlock()
	f.labelMutex.Lock()
	defer f.labelMutex.Unlock()
	members := f.getMembers()
	if len(outgoing) == 0 {
		outgoing = f.spares
	}
	i := slices.IndexFunc(members, func(m *member) bool { return slices.Contains(outgoing, m.root) })
	if i < 0 || len(members) <= f.GetTargetCount() {
		return nil
	}
	if err := f.setMembers(slices.Delete(slices.Clone(members), i, i+1)); err != nil {
		return err
	}
	return members[i].lock.Close()
}

// readHighWaterMarks returns the latest generation that a spare has recorded.
func (f *FS) readHighWaterMarks() (generation int64) {
	for _, spare := range f.spares {
		mark, _ := f.readLabelFile(spare, highWaterMarkName) // a spare may be absent or new
		generation = max(generation, mark.Generation)
	}
	return generation
}

// writeHighWaterMarks records the generation on every usable spare, and empties those that are not members.
func (f *FS) writeHighWaterMarks() {
	f.labelMutex.Lock()
	current := f.label
	f.labelMutex.Unlock()
	if current.Generation == f.markedGeneration || current.Stamp < f.supersedingStamp {
		return
	}
	for _, spare := range f.spares {
		err := f.createSpare(spare)
		if err == nil && !f.isMember(spare) && !f.lacksLabel(spare) {
			if err = errors.Join(f.moveCopyAside(spare), f.createSpare(spare)); err == nil {
				err = f.clearRoot(spare)
			}
		}
		if err == nil {
			err = f.writeLabelFile(spare, highWaterMarkName, current)
		}
		if err != nil {
			f.logger.Debug("a spare disk did not record the mirror", "directory", spare, "error", err)
		}
	}
	f.markedGeneration = current.Generation
}
