//go:build !unix

package statedir

// CopyOwner does nothing, since new files inherit their directory's permissions.
func CopyOwner(_, _ string) error { return nil }

// GetUserID knows no owner.
func GetUserID(string) (userID uint32, isKnown bool) { return 0, false }
