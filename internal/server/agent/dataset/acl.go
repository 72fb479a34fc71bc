package dataset

import "github.com/fedstore/fedstore/internal/base/acl"

// GroupBits are the permissions of a mode that Attributes can restrict.
const GroupBits = acl.GroupBits

// Attributes is what the extended attributes of an entry add to its Stat.
type Attributes struct {
	Omissions Omissions
	acl.Restriction
}
