package usagestate

import (
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// maxCountedStripesPerEntry bounds the manifests of earlier versions that one log entry reads, to about 50 ms.
const maxCountedStripesPerEntry = 2048

// getHeader returns nil for a federation that began with version.V4.
func getHeader(reader kv.Reader) (*pb.UsageHeader, error) {
	header := &pb.UsageHeader{}
	if found, err := kv.GetMessage(reader, encodeKey(kindHeader), header); !found || err != nil {
		return nil, err
	}
	return header, nil
}

func isUncounted(header *pb.UsageHeader, stripeID uint64) bool {
	return stripeID > header.GetLastCountedStripeId() && stripeID <= header.GetLastUncountedStripeId()
}

// BeginMigration precedes each entry that gives previous, the stored header, the format of entry.Version. It records
// whether the federation is older than version.V4, and which of its stripes are in no account.
func BeginMigration(tx kv.Writer, previous *pb.DurabilityHeader, entry kv.LogEntry) error {
	hasHistory := previous.LastStripeId > 0 || previous.FormatVersion >= keyspace.GetFormatVersion(version.V2)
	if entry.Version < version.V4 || previous.FormatVersion >= keyspace.GetFormatVersion(version.V4) || !hasHistory {
		return nil
	}
	return kv.SetMessage(tx, encodeKey(kindHeader), &pb.UsageHeader{LastUncountedStripeId: previous.LastStripeId})
}

// IsMigrating reports whether some stripes of earlier versions are in no account yet.
func IsMigrating(reader kv.Reader) (bool, error) {
	header, err := getHeader(reader)
	return header.GetLastCountedStripeId() < header.GetLastUncountedStripeId(), err
}

// StripeScanner visits the stripes with IDs above startAfter, in order, until visit returns kv.ErrStopScan.
type StripeScanner func(reader kv.Reader, startAfter uint64, visit func(*pb.Stripe) error) error

// CountEarlierStripes adds the next stripes that predate version.V4 to their collections.
func CountEarlierStripes(t *keyspace.Transaction, scanStripes StripeScanner) error {
	header, err := getHeader(t.Tx)
	if err != nil || header.GetLastCountedStripeId() == header.GetLastUncountedStripeId() {
		return err
	}
	startAfter, stripeCount := header.LastCountedStripeId, 0
	header.LastCountedStripeId = header.LastUncountedStripeId
	err = scanStripes(t.Tx, startAfter, func(stripe *pb.Stripe) error {
		if stripe.Id > header.LastUncountedStripeId {
			return kv.ErrStopScan
		}
		if err := addStripeBytes(t, stripe, 1); err != nil {
			return err
		}
		if stripeCount++; stripeCount == maxCountedStripesPerEntry {
			header.LastCountedStripeId = stripe.Id
			return kv.ErrStopScan
		}
		return nil
	})
	if err != nil {
		return err
	}
	return t.SetMessage(encodeKey(kindHeader), header)
}
