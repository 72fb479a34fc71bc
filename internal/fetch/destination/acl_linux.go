package destination

import (
	"os"

	"golang.org/x/sys/unix"

	"github.com/fedstore/fedstore/internal/base/acl"
)

// readACL ignores an ACL that it cannot read.
func readACL(open *os.File) (restriction acl.Restriction) {
	for name, addACL := range acl.Parsers {
		if size, err := unix.Fgetxattr(int(open.Fd()), name, nil); err == nil {
			value := make([]byte, size)
			if size, err = unix.Fgetxattr(int(open.Fd()), name, value); err == nil && size <= len(value) {
				addACL(&restriction, value[:size])
			}
		}
	}
	return restriction
}
