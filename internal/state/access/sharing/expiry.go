package sharing

import (
	"encoding/binary"
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

// maxExpiryBatchCount bounds the grants that one command expires. It ends earlier once it must check maxGuestCount guests.
const maxExpiryBatchCount = 1024

// scanExpiredGrants visits the grants that expire at or before timeNanos, earliest first.
func scanExpiredGrants(reader kv.Reader, timeNanos int64, visit func(id uint64, user string) error) error {
	prefix := makeKey(tableExpiry)
	return kv.ScanRange(reader, prefix, makeKey(tableExpiry, uint64(timeNanos)+1), func(key, _ []byte) error {
		afterTime := key[len(prefix)+8:]
		return visit(binary.BigEndian.Uint64(afterTime), string(afterTime[8:]))
	})
}

// HasExpiredGrant reports whether an expire_grants command at timeNanos would revoke a grant.
func HasExpiredGrant(reader kv.Reader, timeNanos int64) (bool, error) {
	found := false
	err := scanExpiredGrants(reader, timeNanos, func(uint64, string) error {
		found = true
		return kv.ErrStopScan
	})
	return found, err
}

func (m *mutation) expireGrants() error {
	if m.entry.Version >= version.V5 {
		m.guestChecks = &guestChecks{isListed: map[string]bool{}}
	}
	expiredCount := 0
	err := scanExpiredGrants(m.tx, m.entry.TimeNanos, func(id uint64, user string) error {
		if expiredCount++; expiredCount > maxExpiryBatchCount || m.guestChecks != nil && len(m.guestChecks.guestNames) >= maxGuestCount {
			return kv.ErrStopScan
		}
		// The end of an earlier grant may have ended this one, which is then a guest's.
		if grant, err := getGrant(m.tx, id, user); grant == nil {
			return err
		}
		access, err := loadAccess(m.tx, id)
		if err != nil {
			return err
		}
		if err := m.deleteGrant(access, user); err != nil {
			return err
		}
		_, err = m.saveUserRevocation(access, &pb.AuditRecord{Action: "expire", TargetUser: user})
		return err
	})
	if err != nil || m.guestChecks == nil {
		return err
	}
	slices.Sort(m.guestChecks.guestNames)
	return m.endNamedGuestsIfInvalid(slices.Compact(m.guestChecks.guestNames))
}

// guestChecks collects the guests that the expiries of one command may have invalidated, so that each is checked once.
type guestChecks struct {
	guestNames []string
	// isListed has the creators and the projects whose guests are in guestNames.
	isListed map[string]bool
}

// addGuests follows the end of the grant of grantee on the project or group with access.
func (c *guestChecks) addGuests(reader kv.Reader, access *Access, grantee string) error {
	switch {
	case names.IsGroup(grantee) && !c.isListed[access.Name]:
		c.isListed[access.Name] = true
		return scanGrants(reader, access.GetID(), names.GuestPrefix, func(grant *pb.Grant) error {
			c.guestNames = append(c.guestNames, grant.User)
			return nil
		})
	case names.IsGroup(grantee) || names.IsGuest(grantee) || c.isListed[grantee]:
		return nil
	}
	created, err := listIndexedNames(reader, getGuestHolder(grantee))
	c.guestNames, c.isListed[grantee] = append(c.guestNames, created...), true
	return err
}
