package keyspace

import (
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

// Transaction applies one command. A command first checks everything, changing only Header and
// Table, and then writes; so a rejection leaves the key space unchanged.
type Transaction struct {
	Tx     kv.Writer
	Entry  kv.LogEntry
	Header *pb.DurabilityHeader
	Table  *SiteTable
	// ProposerIndex is that of the command, or 0. A commit lowers it to the index of its stripe's reservation.
	ProposerIndex uint64
	// ChangedSites names the sites of Table that FlushTable must store.
	ChangedSites map[string]bool
	HasWritten   bool
	Result       *pb.DurabilityResult
}

// Begin loads the header and the site table of tx, for the commands of entry.
func (t *Transaction) Begin(tx kv.Writer, entry kv.LogEntry) error {
	if err := t.BeginWithoutTable(tx, entry); err != nil {
		return err
	}
	table, err := LoadSiteTable(tx)
	if err != nil {
		return err
	}
	table.IsFenced, table.Usages = entry.Version >= version.V3, t.Header.LayoutUsages
	table.HasV4Rules = entry.Version >= version.V4
	t.Table = table
	return nil
}

// BeginWithoutTable is Begin, except that it leaves Table nil.
func (t *Transaction) BeginWithoutTable(tx kv.Writer, entry kv.LogEntry) error {
	header, err := GetHeader(tx)
	if err != nil {
		return err
	}
	*t = Transaction{Tx: tx, Entry: entry, Header: header, ChangedSites: map[string]bool{}, Result: &pb.DurabilityResult{}}
	return nil
}

// EditSite returns a site that FlushTable will store, or nil.
func (t *Transaction) EditSite(name string) *pb.StorageSite {
	t.ChangedSites[name] = true
	return t.Table.GetSite(name)
}

// EditStore returns the store of group, which FlushTable will store, or nil.
func (t *Transaction) EditStore(group *pb.Group) *pb.StorageStore {
	t.ChangedSites[group.Site] = true
	return t.Table.GetStore(group.Site, group.Store)
}

func (t *Transaction) SetValue(key, value []byte) error {
	t.HasWritten = true
	return t.Tx.Set(key, value)
}

func (t *Transaction) SetMessage(key []byte, message proto.Message) error {
	t.HasWritten = true
	return kv.SetMessage(t.Tx, key, message)
}

func (t *Transaction) DeleteKey(key []byte) error {
	t.HasWritten = true
	return t.Tx.Delete(key)
}

// DeletePrefix deletes a few keys one by one, because range tombstones slow every later read.
func (t *Transaction) DeletePrefix(prefix []byte) error {
	return kv.ScanPrefix(t.Tx, prefix, func(key, _ []byte) error { return t.DeleteKey(key) })
}

// GetKeyspace returns t, also for a transaction that embeds it.
func (t *Transaction) GetKeyspace() *Transaction { return t }
