package acl

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
)

type nfs4Entry struct {
	entryType, mask uint32
	principal       string
}

func encodeNFS4ACL(entries ...nfs4Entry) []byte {
	value := binary.BigEndian.AppendUint32(nil, uint32(len(entries)))
	for _, entry := range entries {
		for _, field := range []uint32{entry.entryType, 0, entry.mask, uint32(len(entry.principal))} {
			value = binary.BigEndian.AppendUint32(value, field)
		}
		value = append(append(value, entry.principal...), make([]byte, -len(entry.principal)&3)...)
	}
	return value
}

func TestNFS4ACLGivesThePermissionsOfTheOwningGroup(t *testing.T) {
	owner, user := nfs4Entry{0, 0x23, "OWNER@"}, nfs4Entry{0, 0x23, "1000"}
	for _, test := range []struct {
		entries      []nfs4Entry
		expectedMode uint32
		isExtended   bool
	}{
		{[]nfs4Entry{owner, {0, 0x23, "GROUP@"}}, 0o770, false},
		{[]nfs4Entry{owner, user, {0, 0, "GROUP@"}}, 0o700, true},
		{[]nfs4Entry{owner, user, {1, 0x02, "GROUP@"}, {0, 0x23, "EVERYONE@"}}, 0o750, true},
	} {
		var restriction Restriction
		restriction.addNFS4ACL(encodeNFS4ACL(test.entries...))
		require.Equal(t, test.expectedMode, restriction.RestrictMode(0o770))
		require.Equal(t, test.isExtended, restriction.IsExtended)
	}
}

func FuzzACLRestrictsOnlyTheGroup(f *testing.F) {
	f.Add(encodeNFS4ACL(nfs4Entry{0, 0x23, "1000"}, nfs4Entry{0, 1, "GROUP@"}))
	f.Add([]byte{2, 0, 0, 0, 4, 0, 5, 0, 0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, value []byte) {
		var restriction Restriction
		restriction.addNFS4ACL(value)
		restriction.addPOSIXACL(value)
		require.EqualValues(t, 0o707, restriction.RestrictMode(0o777)&^GroupBits)
	})
}
