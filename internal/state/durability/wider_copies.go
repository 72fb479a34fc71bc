package durability

import (
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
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
		err = scanSubtree(r.reader, encodeKey(prefixCopy, r.collectionID), file.Path, hashSize, func(_, key, value []byte) error {
			durableCopy, err := decodeCopy(key, value)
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
