package durability

import (
	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
)

// CheckRestoreReleased returns errcode.Unavailable while any working disk may hold fragments that a restore has
// preserved. No manifest names those, so repair cannot move them.
func CheckRestoreReleased(reader kv.Reader) error {
	header, err := GetHeader(reader)
	if last := GetLastRestore(header.GetRestores()); last != nil && !last.IsReleased {
		return NewUnreleasedError(last.LogIndex)
	}
	return err
}

// NewUnreleasedError returns the error of CheckRestoreReleased for the restore with restoreID.
func NewUnreleasedError(restoreID uint64) error {
	return errcode.New(errcode.Unavailable, "the disks may hold preserved fragments, which only a later backup names; "+
		"the sites' administrators must first run 'fedstore stripe approve-release %d'", restoreID)
}
