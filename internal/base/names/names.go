// Package names validates and compares the names of collections and projects, and the paths in
// them. A path is a relative, slash-separated sequence of raw bytes; the empty path is the root.
package names

import (
	"bytes"
	"net/netip"
	"strings"

	"github.com/fedstore/fedstore/internal/base/errcode"
)

const (
	// MinNameSize and MaxNameSize bound a name in bytes, as S3 bounds a bucket name.
	MinNameSize = 3
	MaxNameSize = 63
	// MaxPathSize bounds a path of a collection in bytes. It is twice PATH_MAX.
	MaxPathSize = 8192
	// maxTargetPathSize also covers a path of a project, which begins with the name of its collection.
	maxTargetPathSize = MaxNameSize + 1 + MaxPathSize
)

// ValidateName returns an errcode.Invalid error unless name is valid as an S3 bucket name.
func ValidateName(name string) error {
	if len(name) < MinNameSize || len(name) > MaxNameSize {
		return errcode.New(errcode.Invalid, "name %.80q has %d bytes, expected %d to %d", name, len(name), MinNameSize, MaxNameSize)
	}
	for i := range len(name) {
		switch c := name[i]; {
		case c >= 'a' && c <= 'z', c >= '0' && c <= '9':
		case c != '-' && c != '.':
			return errcode.New(errcode.Invalid, "name %q may contain only lowercase letters, digits, hyphens and periods", name)
		case i == 0 || i == len(name)-1:
			return errcode.New(errcode.Invalid, "name %q must begin and end with a letter or digit", name)
		case name[i-1] == '.' || c == '.' && name[i-1] == '-':
			return errcode.New(errcode.Invalid, "name %q has a period next to a period or hyphen", name)
		}
	}
	if strings.Count(name, ".") == 3 {
		if _, err := netip.ParseAddr(name); err == nil {
			return errcode.New(errcode.Invalid, "name %q must not be an IP address", name)
		}
	}
	return nil
}

// ValidatePath returns an errcode.Invalid error unless path is non-empty, relative and canonical:
// it has no NUL byte and no empty, "." or ".." component.
func ValidatePath(path []byte) error { return validatePath(path, MaxPathSize) }

// ValidateTargetPath is ValidatePrefix for the PATH of NAME:PATH, where NAME may be a project.
func ValidateTargetPath(path []byte) error {
	if len(path) == 0 {
		return nil
	}
	return validatePath(path, maxTargetPathSize)
}

func validatePath(path []byte, maxSize int) error {
	if len(path) == 0 || len(path) > maxSize {
		return errcode.New(errcode.Invalid, "path %.80q has %d bytes, expected 1 to %d", path, len(path), maxSize)
	}
	if bytes.IndexByte(path, 0) >= 0 {
		return errcode.New(errcode.Invalid, "path %q contains a NUL byte", path)
	}
	for component := range bytes.SplitSeq(path, []byte{'/'}) {
		if len(component) == 0 || string(component) == "." || string(component) == ".." {
			return errcode.New(errcode.Invalid, "path %q must be relative, with no empty, \".\" or \"..\" component", path)
		}
	}
	return nil
}

// ValidatePrefix is ValidatePath, but also accepts the empty path, which selects everything.
func ValidatePrefix(prefix []byte) error {
	if len(prefix) == 0 {
		return nil
	}
	return ValidatePath(prefix)
}

// CleanPath returns a path typed by a user in canonical form, without empty and "." components.
// The result is empty for the root. A ".." component is an errcode.Invalid error.
func CleanPath(text string) ([]byte, error) {
	path := make([]byte, 0, len(text))
	for component := range strings.SplitSeq(text, "/") {
		if component == "" || component == "." {
			continue
		}
		if len(path) > 0 {
			path = append(path, '/')
		}
		path = append(path, component...)
	}
	if err := ValidateTargetPath(path); err != nil {
		return nil, err
	}
	return path, nil
}

// ParseTarget splits "NAME:PATH" at its first colon and cleans PATH, which may be empty.
func ParseTarget(target string) (name string, path []byte, err error) {
	name, pathText, found := strings.Cut(target, ":")
	if !found {
		return "", nil, errcode.New(errcode.Invalid, "target %q has no colon, expected NAME:PATH, or NAME: for all files", target)
	}
	if err := ValidateName(name); err != nil {
		return "", nil, err
	}
	if path, err = CleanPath(pathText); err != nil {
		return "", nil, err
	}
	return name, path, nil
}

// IsWithin reports whether path equals prefix or lies beneath it. Every path is within the empty
// prefix.
func IsWithin(path, prefix []byte) bool {
	return len(prefix) == 0 || bytes.HasPrefix(path, prefix) && (len(path) == len(prefix) || path[len(prefix)] == '/')
}

// JoinProjectPath returns COLLECTION/PATH, the path in a project of a collection's file.
func JoinProjectPath(collection string, path []byte) []byte {
	joined := append(make([]byte, 0, len(collection)+1+len(path)), collection...)
	if len(path) == 0 {
		return joined
	}
	return append(append(joined, '/'), path...)
}

// SplitProjectPath is the inverse of JoinProjectPath. The returned path aliases projectPath.
func SplitProjectPath(projectPath []byte) (collection string, path []byte) {
	name, path, _ := bytes.Cut(projectPath, []byte{'/'})
	return string(name), path
}
