package stripestate

import (
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// removeStoreFromExport makes storeID count as later than the last export, whose restore would use its old address.
func (t *Transaction) removeStoreFromExport(storeID uint32) error {
	exported := &pb.ExportedBackup{}
	if _, err := kv.GetMessage(t.Tx, keyspace.EncodeKey(keyspace.PrefixExport), exported); err != nil || exported.LastStoreId < storeID {
		return err
	}
	exported.LastStoreId = storeID - 1
	return t.SetMessage(keyspace.EncodeKey(keyspace.PrefixExport), exported)
}
