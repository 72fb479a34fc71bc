package membership

import (
	"encoding/binary"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
)

// GetVersion3Index returns a log index from which on every entry had federation version 3 or a later one, or 0.
func GetVersion3Index(reader kv.Reader) (uint64, error) {
	value, found, err := reader.Get([]byte(version3IndexKey))
	if err != nil || !found {
		return 0, err
	}
	return binary.BigEndian.Uint64(value), nil
}

// saveVersion3Index precedes an activation. Version 3 did not store when it began, but that entry began a topology.
func saveVersion3Index(tx kv.Writer, registry *pb.SiteRegistry) error {
	if registry.FederationVersion != version.V3 {
		return nil
	}
	return tx.Set([]byte(version3IndexKey), binary.BigEndian.AppendUint64(nil, GetTopologyVersion(registry)))
}
