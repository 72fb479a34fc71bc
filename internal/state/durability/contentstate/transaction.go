package contentstate

import (
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
)

// Transaction adds the changes of sessions, copies, blobs, snapshots, holds and regions to stripestate.Transaction.
type Transaction struct {
	stripestate.Transaction
	// markedStripeIDs have got their garbage mark from this entry.
	markedStripeIDs map[uint64]bool
	// savedStripe is the stripe that a protect commits with this entry, from version.V3 on.
	savedStripe *pb.Stripe
	// collectionWithoutTombstones is the ID of one that is known to have none, or 0.
	collectionWithoutTombstones uint64
	// collectionWithoutArchive is the same for archive records, of which an entry that deletes copies adds none.
	collectionWithoutArchive uint64
	// holds is nil until its first use, and after ChangeHolds.
	holds *HoldFinder
}

// BeginTransaction returns the transaction for the commands of entry.
func BeginTransaction(tx kv.Writer, entry kv.LogEntry) (*Transaction, error) {
	t := &Transaction{}
	return t, t.Begin(tx, entry)
}

// BeginTransactionWithoutTable is BeginTransaction for a command that never uses Table.
func BeginTransactionWithoutTable(tx kv.Writer, entry kv.LogEntry) (*Transaction, error) {
	t := &Transaction{}
	return t, t.BeginWithoutTable(tx, entry)
}
