package membership

import (
	"cmp"
	"slices"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
)

const (
	// maxSealedTotalBytes bounds the ciphertexts in the registry, which every node and profile caches.
	maxSealedTotalBytes = 64 << 10
	// maxSealedBytes keeps one withdrawal from displacing all others.
	maxSealedBytes = maxSealedTotalBytes / 8
)

// RecordWithdrawal adds sealed, which entry makes for a user of actorSite, to the registry, unless its ciphertext
// exceeds maxSealedBytes.
func RecordWithdrawal(tx kv.Writer, entry kv.LogEntry, actorSite string, sealed *pb.SealedWithdrawal) error {
	registry, err := GetRegistry(tx)
	if err != nil || len(sealed.Ciphertext) > maxSealedBytes {
		return err
	}
	addSealedWithdrawals(registry, sealed)
	_, err = (&transaction{Writer: tx, entry: entry, actorSite: actorSite, registry: registry}).saveRegistry()
	return err
}

// addSealedWithdrawals keeps the newest withdrawals within maxSealedTotalBytes.
func addSealedWithdrawals(registry *pb.SiteRegistry, added ...*pb.SealedWithdrawal) {
	all := slices.Concat(registry.SealedWithdrawals, added)
	// An uncommitted withdrawal of a deposed leader can have the index of a committed one.
	compareWithdrawals := func(a, b *pb.SealedWithdrawal) int {
		return cmp.Or(cmp.Compare(b.LogIndex, a.LogIndex), slices.Compare(a.Ciphertext, b.Ciphertext))
	}
	slices.SortFunc(all, compareWithdrawals)
	all = slices.CompactFunc(all, func(a, b *pb.SealedWithdrawal) bool { return compareWithdrawals(a, b) == 0 })
	registry.SealedWithdrawals = nil
	totalBytes := 0
	for _, sealed := range all {
		totalBytes += len(sealed.Ciphertext)
		if totalBytes <= maxSealedTotalBytes {
			registry.SealedWithdrawals = append(registry.SealedWithdrawals, sealed)
		}
	}
}
