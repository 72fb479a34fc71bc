package keyspace

import (
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// IsApprovalValid reports whether the approval that site gave at timeNanos, while it had revocationIndex, counts
// under rule at nowNanos.
func IsApprovalValid(rule *pb.ApprovalRule, site string, revocationIndex uint64, timeNanos, nowNanos int64) bool {
	return nowNanos-timeNanos < rule.GetLifetimeNs() && !kv.IsFutureTime(timeNanos, nowNanos) &&
		revocationIndex >= rule.GetAdminRevocationIndexes()[site] && slices.Contains(rule.GetEligibleSites(), site)
}
