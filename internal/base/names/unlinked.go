package names

import (
	"regexp"
	"strings"
)

// unlinkedFileName matches the forms of the NFS clients of Linux, Solaris, the BSDs and macOS, of libfuse, of AFS,
// and of the SMB clients of Linux and macOS.
var unlinkedFileName = regexp.MustCompile(
	`^\.(nfs[[:xdigit:].]{4,}|fuse_hidden[[:xdigit:]]{16}|__(afs|smb)[[:xdigit:]]+|smbdelete[[:alnum:].]{4,})$`)

// smb1UnlinkedFileName matches "cifs" and a 16-bit message ID.
var smb1UnlinkedFileName = regexp.MustCompile(`^cifs(0|[1-9a-f][0-9a-f]{0,3})$`)

// MayBeUnlinkedOnSMB1 reports whether Linux's SMB1 client can give name to a file that is deleted or replaced while it
// is open. Such a name, like cifs2024, can also be an ordinary one.
func MayBeUnlinkedOnSMB1(name string) bool {
	return strings.HasPrefix(name, "cifs") && smb1UnlinkedFileName.MatchString(name)
}

// isUnlinkedFile reports whether the last component of path is a name that a network or FUSE file system gives a file
// that is deleted or replaced while it is open. No exclusion of the former name matches it.
func isUnlinkedFile(path string) bool {
	name := path[strings.LastIndexByte(path, '/')+1:]
	return strings.HasPrefix(name, ".") && unlinkedFileName.MatchString(name)
}
