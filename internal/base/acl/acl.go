// Package acl finds the permissions that an access control list gives the owning group of a file. With an extended ACL, the
// group bits of the mode are the ACL's mask instead.
package acl

import "encoding/binary"

// GroupBits are the permissions of a mode that belong to the owning group, or to the mask of an ACL.
const GroupBits = 0o070

// Restriction is what an ACL adds to a mode.
type Restriction struct {
	// IsExtended is set if the mode cannot express the ACL.
	IsExtended bool
	// deniedBits are the GroupBits that the ACL withholds from the owning group.
	deniedBits uint32
}

// RestrictMode returns mode with the real permissions of the owning group.
func (r Restriction) RestrictMode(mode uint32) uint32 { return mode &^ r.deniedBits }

// Parsers maps the name of each extended attribute that holds an ACL to the method that adds its value.
var Parsers = map[string]func(*Restriction, []byte){
	"system.posix_acl_access": (*Restriction).addPOSIXACL,
	"system.nfs4_acl":         (*Restriction).addNFS4ACL,
}

// addPOSIXACL reads a version (4 bytes) and entries of tag (2), permissions (2) and ID (4), little-endian.
// A malformed ACL gives the group nothing.
func (r *Restriction) addPOSIXACL(value []byte) {
	const headerSize, entrySize, tagOwningGroup = 4, 8, 0x04
	var allowed uint32
	for offset := headerSize; offset+entrySize <= len(value); offset += entrySize {
		if binary.LittleEndian.Uint16(value[offset:]) == tagOwningGroup {
			allowed = uint32(binary.LittleEndian.Uint16(value[offset+2:])) << 3
		}
	}
	r.IsExtended, r.deniedBits = true, r.deniedBits|GroupBits&^allowed
}

// addNFS4ACL reads the XDR of RFC 7530, section 6.2.1: a count and entries of type, flags, access mask and
// principal. Every file on NFSv4 has one, so it counts only if it names a user or another group.
func (r *Restriction) addNFS4ACL(value []byte) {
	const headerSize, fieldsSize, typeAllow, typeDeny, flagInheritOnly = 4, 16, 0, 1, 0x08
	var allowed, decided uint32
	isExtended := false
	for value = value[min(headerSize, len(value)):]; len(value) >= fieldsSize; {
		order := binary.BigEndian
		entryType, flags, mask := order.Uint32(value), order.Uint32(value[4:]), order.Uint32(value[8:])
		size := int(min(uint64(order.Uint32(value[12:])), uint64(len(value)-fieldsSize)))
		principal := string(value[fieldsSize:][:size])
		value = value[min(fieldsSize+(size+3)&^3, len(value)):]
		switch {
		case principal == "OWNER@":
		case principal != "GROUP@" && principal != "EVERYONE@":
			isExtended = true
		case entryType <= typeDeny && flags&flagInheritOnly == 0:
			// READ_DATA is 0x01, WRITE_DATA 0x02 and EXECUTE 0x20. The first entry with a permission decides it.
			bits := (mask&0x01<<5 | mask&0x02<<3 | mask&0x20>>2) &^ decided
			decided |= bits
			if entryType == typeAllow {
				allowed |= bits
			}
		}
	}
	if isExtended {
		r.IsExtended, r.deniedBits = true, r.deniedBits|GroupBits&^allowed
	}
}
