package membership

import (
	"encoding/binary"

	"github.com/fedstore/fedstore/internal/base/kv"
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
	value, found, err := reader.Get([]byte(authorityIndexPrefix + site))
	if !found {
		return 0, err
	}
	return binary.BigEndian.Uint64(value), err
}
