package stripestate

import (
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// Transaction adds the changes of stripes, stores and disks to keyspace.Transaction.
type Transaction struct {
	keyspace.Transaction
	// KeepsFragments suppresses the deletion of retired fragments.
	KeepsFragments bool
}

// FlushTable stores the changed sites and, with them, the header.
func (t *Transaction) FlushTable() error {
	if len(t.ChangedSites) == 0 {
		return nil
	}
	for _, site := range t.Table.Sites {
		if t.ChangedSites[site.Name] {
			if err := t.forgetMovedDisks(site); err != nil {
				return err
			}
			if err := t.SetMessage(keyspace.EncodeKey(keyspace.PrefixSite, uint64(site.Id)), site); err != nil {
				return err
			}
		}
	}
	t.Header.FormatVersion = keyspace.GetFormatVersion(t.Entry.Version)
	return t.SetMessage(keyspace.EncodeKey(keyspace.PrefixHeader), t.Header)
}
