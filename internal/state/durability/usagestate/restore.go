package usagestate

import "github.com/fedstore/fedstore/internal/state/durability/keyspace"

// DropApprovals deletes the pending approvals of quotas, which entries that a restore has lost may have replaced.
func DropApprovals(t *keyspace.Transaction) error {
	for _, site := range t.Table.Sites {
		account, err := GetAccount(t.Tx, site.Name)
		if err == nil && len(account.Approvals) > 0 {
			account.Approvals = nil
			err = t.SetMessage(encodeAccountKey(site.Name), account)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
