package destination

import (
	"io/fs"
	"os"

	"github.com/fedstore/fedstore/internal/base/acl"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// getEffectiveMode returns current, the mode of open, as an agent would index it.
func getEffectiveMode(open *os.File, current fs.FileMode) fs.FileMode {
	return fs.FileMode(readACL(open).RestrictMode(uint32(current)))
}

// keepACLMask returns expected with the mask of the ACL of open, whose mode is current, if the owning group has no permission
// beyond expected. An indexed mode has that group's permissions, and a chmod to them would lock out the users that the ACL names.
func keepACLMask(open *os.File, current, expected fs.FileMode) fs.FileMode {
	excessBits := acl.GroupBits &^ expected
	if current&excessBits == 0 || getEffectiveMode(open, current)&excessBits != 0 {
		return expected
	}
	return expected | current&acl.GroupBits
}

// restrictNewDescendants withholds from new entries the access that version or an ancestor (ancestorBits) does not give, but the kept
// mask of an inherited ACL does. It must precede the first use of open, the handle of d, for an entry.
func (d *Directory) restrictNewDescendants(open *os.File, version *pb.FileVersion, ancestorBits fs.FileMode) {
	const groupSearchBit, otherSearchBit = 0o010, 0o001
	current := fs.ModePerm
	if info, err := open.Stat(); err == nil {
		current = info.Mode()
	}
	if current&(groupSearchBit|otherSearchBit) == 0 {
		return
	}
	clearedBits := ancestorBits
	if version != nil && current&^fs.FileMode(version.GetMode())&groupSearchBit != 0 && hasDefaultACL(open) {
		clearedBits |= acl.GroupBits
		if version.GetMode()&otherSearchBit == 0 {
			clearedBits |= 0o007 // With an empty mask, the named users get the permissions for others.
		}
	}
	d.clearedNewDescendantBits = clearedBits
	d.clearedNewChildBits |= clearedBits
}
