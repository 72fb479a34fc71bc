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

// hasDefaultACL is true for each directory that has inherited a POSIX ACL.
func hasDefaultACL(open *os.File) bool {
	size, err := unix.Fgetxattr(int(open.Fd()), "system.posix_acl_default", nil)
	return err == nil && size > 0
}
