package membership

import (
	"encoding/binary"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

const authorityIndexPrefix = "mX" // + site: log index, 8 bytes

func (t *transaction) saveAuthorityIndex(site string) error {
	if t.entry.Version < version.V5 {
		return nil
	}
	return t.Set([]byte(authorityIndexPrefix+site), binary.BigEndian.AppendUint64(nil, t.entry.Index))
}

// GetAuthorityIndex returns the log index of the last replacement of the authority of site under federation version 5, or 0.
func GetAuthorityIndex(reader kv.Reader, site string) (uint64, error) {
	return getLogIndex(reader, authorityIndexPrefix+site)
}

func saveVersion5LogIndex(tx kv.Writer, entry kv.LogEntry, registry *pb.SiteRegistry) error {
	if entry.Version < version.V5 || registry.FederationVersion >= version.V5 {
		return nil
	}
	return tx.Set([]byte(version5IndexKey), binary.BigEndian.AppendUint64(nil, entry.Index))
}

// GetVersion5LogIndex returns the log index of the upgrade to federation version 5, or 0 if there was none.
func GetVersion5LogIndex(reader kv.Reader) (uint64, error) {
	return getLogIndex(reader, version5IndexKey)
}

func getLogIndex(reader kv.Reader, key string) (uint64, error) {
	value, found, err := reader.Get([]byte(key))
	if !found {
		return 0, err
	}
	return binary.BigEndian.Uint64(value), err
}
