package destination

import (
	"io/fs"
	"os"

	"github.com/fedstore/fedstore/internal/base/acl"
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
