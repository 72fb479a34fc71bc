package mirrorfs

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// candidate is a locked root with the label that it had at Open.
type candidate struct {
	*member
	label label
}

// Options describes the directories of a mirror, one per disk.
type Options struct {
	Base vfs.FS
	// Roots are the regular members. One is usable if its parent directory exists.
	Roots []string
	// CheckRoot, if set, fails for a root whose disk has another owner. Check leaves that disk unchanged.
	CheckRoot func(root string) error
	// Spares stand in for unusable roots, and record every change of members.
	Spares []string
	// ListSpares, if set, returns the spares that are configured now. Check adds those that it lacks.
	ListSpares func() []string
	// IsSpareUsable reports whether the disk of a spare is mounted.
	IsSpareUsable func(spare string) bool
	Logger        *slog.Logger
	// StartsProvisional makes an empty or stale mirror provisional, until Confirm.
	StartsProvisional bool
}

// Open starts from the directory with the newest label, together with those that were members with
// it; Check adds the others. If none has a label, the file system starts empty.
func Open(options Options) (*FS, error) {
	f := &FS{base: options.Base, roots: options.Roots, spares: options.Spares, isSpareUsable: options.IsSpareUsable, logger: options.Logger}
	f.listSpares, f.checkRoot = options.ListSpares, options.CheckRoot
	f.guardDisks()
	f.generationOnSpares = f.readHighWaterMarks()
	candidates, err := f.lockCandidates()
	f.supersedingStamp = minConfirmedStamp
	if err == nil && candidates[0].label.Stamp >= minConfirmedStamp &&
		f.generationOnSpares-candidates[0].label.Stamp > maxProvisionalLabelCount {
		f.supersedingStamp = f.generationOnSpares
	}
	f.isProvisional.Store(options.StartsProvisional)
	// A label on an unusable disk would otherwise end every run.
	if f.checkSuperseded(slices.Concat(f.roots, f.spares)...) != nil {
		f.isProvisional.Store(false)
	}
	failures := map[*member]error{}
	for remaining := candidates; err == nil; remaining = remaining[1:] {
		source := remaining[0]
		if err = f.adoptSource(source, remaining[1:], failures); err == nil {
			for failed, cause := range failures {
				if !f.isMember(failed.root) {
					f.releaseMember(failed, cause)
				}
			}
			f.isStale = source.label.Stamp != 0 && source.label.Generation < f.generationOnSpares
			return f, nil
		}
		if len(remaining) > 1 && f.canReplaceSource(source, remaining[1], err) {
			failures[source.member], err = err, nil
		}
	}
	for _, c := range candidates {
		_ = c.lock.Close()
	}
	return nil, err
}

// canReplaceSource reports whether Open may start from next after source has failed with cause.
func (f *FS) canReplaceSource(source, next candidate, cause error) bool {
	if source.label.Stamp == 0 {
		return true
	}
	// A stale mirror is a better start than none, because the restart rule covers old disks. A source
	// that is only full is intact, so the core waits for space instead.
	isFull := errors.Is(cause, syscall.ENOSPC) || errors.Is(cause, syscall.EDQUOT)
	return next.label.Stamp > 0 && !f.lacksLabel(next.root) && (!isFull || next.label.Generation == source.label.Generation)
}

// lockCandidates returns the usable roots, the newest first. They are locked also after an error.
func (f *FS) lockCandidates() (candidates []candidate, err error) {
	var failures error
	for _, root := range slices.Concat(f.roots, slices.DeleteFunc(slices.Clone(f.spares), f.lacksLabel)) {
		m, err := f.lockMember(root)
		if errors.Is(err, ErrLocked) {
			return candidates, err
		} else if err != nil {
			f.logger.Warn("a metadata disk is unusable", "directory", root, "error", err)
			failures = errors.Join(failures, err)
			continue
		}
		found, err := f.readLabel(root)
		candidates = append(candidates, candidate{m, found})
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			failures = errors.Join(failures, err)
		}
		if found.FormatVersion > formatVersion {
			return candidates, fmt.Errorf("%q has mirror format %d; this program reads up to %d", root, found.FormatVersion, formatVersion)
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.label.Stamp, a.label.Stamp) })
	// Files without a label are an incomplete copy, but an unreadable label may hide a complete one.
	if len(candidates) == 0 || candidates[0].label.Stamp == 0 && errors.Is(failures, errUnreadableLabel) {
		return candidates, fmt.Errorf("none of the metadata directories %q is usable; "+
			"mount them, or let the core rejoin from other sites with 'fedstore core reset': %w", f.roots, failures)
	}
	return candidates, nil
}

// adoptSource copies source to targets and makes those that succeed the members. It adds the other
// targets to failures.
func (f *FS) adoptSource(source candidate, targets []candidate, failures map[*member]error) error {
	f.label.Stamp = max(f.label.Stamp, source.label.Stamp)
	if source.label.Stamp == 0 {
		if err := f.clearRoot(source.root); err != nil {
			return err
		}
	}
	members := []*member{source.member}
	for _, target := range targets {
		if target.label.Generation != source.label.Generation {
			defer target.lock.Close()
			// Pebble reads the logs at once. A table is repaired when it is read, or before the rebuild.
			if err := f.salvageTree(source.root, target.root, isLog); err != nil {
				return markSourceError(err)
			}
			continue
		}
		var err error
		if source.label.Stamp != 0 {
			err = f.repairTree(source.root, target.root, new(int64(maxOpenCompareBytes)))
		}
		if err == nil {
			err = f.copyAtOpen(source.root, target.root, f.base.PathJoin(target.root, stagingName))
		}
		if errors.Is(err, errSource) {
			return err
		} else if err != nil {
			failures[target.member] = err
		} else {
			members = append(members, target.member)
		}
	}
	return f.setMembers(members)
}

// ErrLocked reports that the mirror is already open.
var ErrLocked = errors.New("another core is using it")

var (
	errSource          = errors.New("read the source of the mirror")
	errUnreadableLabel = errors.New("unreadable label")
)

func (f *FS) lockMember(root string) (*member, error) {
	if _, err := f.base.Stat(f.base.PathDir(root)); err != nil {
		return nil, err
	}
	if err := errors.Join(f.base.MkdirAll(root, 0o700), f.syncDirectory(f.base.PathDir(root))); err != nil {
		return nil, err
	}
	lock, err := f.base.Lock(f.base.PathJoin(root, lockName))
	if _, isPathError := errors.AsType[*fs.PathError](err); err != nil && !isPathError && !isHung(err) {
		return nil, fmt.Errorf("lock %q: %w: %w", root, ErrLocked, err)
	}
	return &member{root: root, lock: &onceCloser{closer: lock}}, err
}

// onceCloser lets a lock be released on more than one path.
type onceCloser struct {
	once   sync.Once
	closer io.Closer
}

func (c *onceCloser) Close() (err error) {
	c.once.Do(func() { err = c.closer.Close() })
	return err
}
