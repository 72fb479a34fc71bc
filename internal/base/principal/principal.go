// Package principal names the users and nodes of a federation. It does no I/O, so that state
// machines can use it.
package principal

import (
	"fmt"
	"strings"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// Role is the kind of a principal.
type Role string

// The roles that a certificate can carry.
const (
	RoleUser    Role = "user"
	RoleAdmin   Role = "admin"
	RoleAgent   Role = "agent"
	RoleCore    Role = "core"
	RoleGateway Role = "gateway"
	RoleStore   Role = "store"
)

// AllRoles lists every role.
var AllRoles = []Role{RoleUser, RoleAdmin, RoleAgent, RoleCore, RoleGateway, RoleStore}

// IsSiteNode reports whether the role is one of the nodes that a site operates, which are refused
// while the site is lost.
func (r Role) IsSiteNode() bool { return r == RoleCore || r == RoleGateway || r == RoleStore }

// Principal is an authenticated user or node.
type Principal struct {
	Site string
	Role Role
	Name string
	// Generation is a position of the access log at which the principal's credentials were
	// authorized. A later revocation makes them invalid. It is 0 for a site's nodes.
	Generation uint64
	// History is the history of the access log that has Generation.
	History HistoryID
}

// FromSubject decodes a principal.
func FromSubject(subject *pb.Subject) Principal {
	return Principal{
		Site: subject.GetSite(), Role: Role(subject.GetRole()), Name: subject.GetName(),
		Generation: subject.GetGeneration(), History: DecodeHistoryID(subject.GetHistoryId()),
	}
}

// HasSameName reports whether p and other differ at most in their generation and history.
func (p Principal) HasSameName(other Principal) bool {
	return p.Site == other.Site && p.Role == other.Role && p.Name == other.Name
}

// GetAddress returns NAME@SITE.
func (p Principal) GetAddress() string { return p.Name + "@" + p.Site }

// String returns the role and address, for messages.
func (p Principal) String() string {
	if p.Name == "" || p.Name == string(p.Role) {
		return fmt.Sprintf("%s of %s", p.Role, p.Site)
	}
	return fmt.Sprintf("%s %s", p.Role, p.GetAddress())
}

// MaxNameSize bounds the name of a site, region, user or node in bytes, as DNS bounds a label.
const MaxNameSize = 63

// ValidateName returns an errcode.Invalid error unless name is valid for a site, region, user or
// node. kind says which of them it is, for the message.
func ValidateName(kind, name string) error {
	valid := name != "" && len(name) <= MaxNameSize
	for i := 0; valid && i < len(name); i++ {
		c := name[i]
		valid = c >= 'a' && c <= 'z' || c >= '0' && c <= '9' || i > 0 && (c == '-' || c == '_' || c == '.')
	}
	if !valid {
		return errcode.New(errcode.Invalid, "%s name %.80q must be 1 to %d lowercase letters, digits, hyphens, underscores or periods, beginning with a letter or digit", kind, name, MaxNameSize)
	}
	return nil
}

// ParseAddress splits NAME@SITE.
func ParseAddress(address string) (name, site string, err error) {
	name, site, found := strings.Cut(address, "@")
	if !found {
		return "", "", errcode.New(errcode.Invalid, "user %.160q has no site, expected NAME@SITE", address)
	}
	if err := ValidateName("user", name); err != nil {
		return "", "", err
	}
	if err := ValidateName("site", site); err != nil {
		return "", "", err
	}
	return name, site, nil
}
