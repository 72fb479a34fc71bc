package sharing

import (
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// isManagerAfter reports whether group has a manager's grant that lasts beyond timeNanos. Each of its members is then
// a manager of that name.
func isManagerAfter(reader kv.Reader, group *pb.UserGroup, timeNanos int64) (isManager bool, _ error) {
	prefix := makeUserKey(getGroupHolder(group.Id), "")
	err := kv.ScanPrefix(reader, prefix, func(key, _ []byte) error {
		granted, err := findAccess(reader, "", string(key[len(prefix):]))
		if granted == nil {
			return err
		}
		grant, err := getGrant(reader, granted.GetID(), group.Name)
		if isManager = grant != nil && isManagerGrant(grant) && isSooner(timeNanos, grant.ExpiresNs); isManager {
			return kv.ErrStopScan
		}
		return err
	})
	return isManager, err
}
