package destination

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"
)

// Where modes cannot be set, as on exFAT or in another user's directory, an entry is still written if the mode that
// it has lets nobody read it whom the expected mode excludes.
const (
	otherReadBits   fs.FileMode = 0o044
	otherSearchBits fs.FileMode = 0o011
)

// attributeError is the failure to set the mode or mtime of a file.
type attributeError struct{ error }

func (e attributeError) Unwrap() error { return e.error }

func wrapAttributeError(modeErr, timeErr error) error {
	switch {
	case timeErr != nil && (modeErr == nil || isRefusal(modeErr) && !isRefusal(timeErr)):
		return attributeError{timeErr}
	case modeErr != nil:
		return attributeError{modeErr}
	}
	return nil
}

func isRefusal(err error) bool {
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, errors.ErrUnsupported)
}

// verifyMode returns chmodErr, or a refusal if the file system has ignored the change of open to mode, as SMB and FAT
// mounts can. Windows has no such modes.
func verifyMode(chmodErr error, open *os.File, mode fs.FileMode) error {
	if chmodErr != nil || runtime.GOOS == "windows" {
		return chmodErr
	}
	info, err := open.Stat()
	if err == nil && info.Mode().Perm() != mode.Perm() {
		return fmt.Errorf("the file system ignored chmod %04o: %w", mode.Perm(), errors.ErrUnsupported)
	}
	return err
}

func setFileMode(open *os.File, mode fs.FileMode) error {
	return verifyMode(open.Chmod(mode), open, mode)
}

// isPrivate reports whether other users cannot enter the output directory, which no fetch makes more accessible.
func (t *Tree) isPrivate() bool {
	info, err := t.top.handle.Stat()
	return err == nil && info.Mode()&otherSearchBits == 0
}

// acceptRefusal returns nil if cause, the result of setting attributes of open, is a refusal, and open has none of
// forbiddenBits. It reports the first refusal that it accepts.
func (t *Tree) acceptRefusal(cause error, entryPath string, open *os.File, forbiddenBits fs.FileMode) error {
	if !isRefusal(cause) {
		return cause
	}
	info, err := open.Stat()
	if err != nil {
		return err
	}
	if info.Mode()&forbiddenBits != 0 && !t.isPrivate() {
		return fmt.Errorf("mode %04o would let more users read it, and cannot be changed: %w", info.Mode().Perm(), cause)
	}
	if t.treeOptions.ReportWarning != nil && !t.hasReportedRefusal.Swap(true) {
		t.treeOptions.ReportWarning([]byte(entryPath),
			fmt.Errorf("the mode or mtime of this entry, and perhaps of others, cannot be set: %w", cause))
	}
	return nil
}

// restrictPartial precedes the first write to partial, whose file system may ignore the mode of its creation.
func (f *File) restrictPartial(partial *os.File) error {
	forbiddenBits := otherReadBits &^ f.getMode()
	if forbiddenBits == 0 {
		return nil
	}
	if info, err := partial.Stat(); err != nil || info.Mode()&forbiddenBits == 0 {
		return err
	}
	return f.tree.acceptRefusal(setFileMode(partial, 0o600), f.path, partial, forbiddenBits)
}

// finishAttributes is finishPartial with the tolerance of acceptRefusal.
func (f *File) finishAttributes(parent *openDirectory) error {
	err := f.finishPartial(parent)
	if errors.As(err, &attributeError{}) {
		return f.tree.acceptRefusal(err, f.path, f.partial, otherReadBits&^f.getMode())
	}
	return err
}
