package names

import (
	"regexp"
	"strings"
)

// unlinkedFileName matches the forms of the NFS clients of Linux, Solaris, the BSDs and macOS, of libfuse, of AFS,
// and of the SMB clients of Linux and macOS.
var unlinkedFileName = regexp.MustCompile(
	`^\.(nfs[[:xdigit:].]{4,}|fuse_hidden[[:xdigit:]]{16}|__(afs|smb)[[:xdigit:]]+|smbdelete[[:alnum:].]{4,})$`)

// isUnlinkedFile reports whether the last component of path is a name that a network or FUSE file system gives a file
// that is deleted or replaced while it is open. No exclusion of the former name matches it.
func isUnlinkedFile(path string) bool {
	name := path[strings.LastIndexByte(path, '/')+1:]
	return strings.HasPrefix(name, ".") && unlinkedFileName.MatchString(name)
}
