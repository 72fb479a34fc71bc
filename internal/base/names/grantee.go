package names

import (
	"encoding/hex"
	"strings"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/principal"
)

// No collection, project or user has a colon in its name, so these prefixes are unambiguous.
const (
	GroupPrefix = "group:"
	GuestPrefix = "guest:"
)

// guestIDSize is in bytes. A guest's ID is that prefix of the hash of its secret, in hexadecimal.
const guestIDSize = 8

// guestUserPrefix precedes the ID in the name of a guest's principal, which must be a valid user name for the nodes of
// every release.
const guestUserPrefix = "guest."

// IsGroup reports whether name has the form group:NAME.
func IsGroup(name string) bool { return strings.HasPrefix(name, GroupPrefix) }

// IsGuest reports whether grantee has the form guest:ID.
func IsGuest(grantee string) bool { return strings.HasPrefix(grantee, GuestPrefix) }

// JoinGroupName returns group:NAME for NAME, and for group:NAME.
func JoinGroupName(group string) string { return GroupPrefix + strings.TrimPrefix(group, GroupPrefix) }

// GetGuestName returns guest:ID for the SHA-256 hash of a guest's secret.
func GetGuestName(secretHash []byte) string {
	return GuestPrefix + hex.EncodeToString(secretHash[:min(len(secretHash), guestIDSize)])
}

// ToGuestUserName converts guest:ID to the name of the guest's principal.
func ToGuestUserName(guest string) string {
	return guestUserPrefix + strings.TrimPrefix(guest, GuestPrefix)
}

// FromGuestUserName is the inverse of ToGuestUserName.
func FromGuestUserName(userName string) (guest string, isGuest bool) {
	id, isGuest := strings.CutPrefix(userName, guestUserPrefix)
	if !isGuest {
		return "", false
	}
	return GuestPrefix + id, true
}

// ValidateOwnedName accepts the name of a collection or project, and group:NAME.
func ValidateOwnedName(name string) error {
	if group, isGroup := strings.CutPrefix(name, GroupPrefix); isGroup {
		return principal.ValidateName("group", group)
	}
	return ValidateName(name)
}

// ValidateGrantee accepts NAME@SITE, group:NAME and guest:ID.
func ValidateGrantee(grantee string) error {
	if IsGroup(grantee) {
		return ValidateOwnedName(grantee)
	}
	if id, isGuest := strings.CutPrefix(grantee, GuestPrefix); isGuest {
		if decoded, err := hex.DecodeString(id); err != nil || len(decoded) != guestIDSize || id != strings.ToLower(id) {
			return errcode.New(errcode.Invalid, "guest ID %.80q must have %d lowercase hexadecimal digits", id, 2*guestIDSize)
		}
		return nil
	}
	_, _, err := principal.ParseAddress(grantee)
	return err
}
