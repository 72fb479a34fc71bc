package destination

import (
	"io/fs"
	"os"

	"golang.org/x/sys/unix"

	"github.com/fedstore/fedstore/internal/base/acl"
)

// getEffectiveMode returns current, the mode of open, as an agent would index it. It ignores an ACL that it cannot read.
func getEffectiveMode(open *os.File, current fs.FileMode) fs.FileMode {
	var restriction acl.Restriction
	for name, addACL := range acl.Parsers {
		if size, err := unix.Fgetxattr(int(open.Fd()), name, nil); err == nil {
			value := make([]byte, size)
			if size, err = unix.Fgetxattr(int(open.Fd()), name, value); err == nil && size <= len(value) {
				addACL(&restriction, value[:size])
			}
		}
	}
	return fs.FileMode(restriction.RestrictMode(uint32(current)))
}
