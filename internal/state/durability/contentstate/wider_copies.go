package contentstate

import (
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// ListWiderCopyIndexes returns pb.ResolveRegionsResponse.wider_copy_indexes. Unlike FindWiderData, it reads no stripe.
func (r *RegionRules) ListWiderCopyIndexes(
	files []*pb.ResolveRegionsRequest_File, required string,
) (indexes []uint32, _ error) {
	for i, file := range files {
		isConfirmed, err := r.isConfirmed(file.Path, required)
		if err != nil {
			return nil, err
		} else if isConfirmed {
			continue
		}
		err = ScanSubtree(r.reader, keyspace.EncodeKey(keyspace.PrefixCopy, r.CollectionID), file.Path, keyspace.HashSize, func(_, key, value []byte) error {
			durableCopy, err := DecodeCopy(key, value)
			if err != nil {
				return err
			}
			copyRegion, err := GetCopyRegion(r.reader, durableCopy)
			if err != nil || r.IsInside(copyRegion, required) {
				return err
			}
			indexes = append(indexes, uint32(i))
			return kv.ErrStopScan
		})
		if err != nil {
			return nil, err
		}
	}
	return indexes, nil
}
