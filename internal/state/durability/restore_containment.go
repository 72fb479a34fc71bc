package durability

import (
	"errors"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// RecordCollectionRegions adds its own region to the used regions of each of collections that has no stripe in the
// restored state. Only stripes otherwise tell addRegionExclusions which region contains those of the rules that its
// agent repeats.
func RecordCollectionRegions(tx kv.Writer, collections []*pb.Collection) error {
	for _, collection := range collections {
		rules, err := LoadRegionRules(tx, nil, collection.Id)
		hasStripes, scanErr := hasPrefix(tx, encodeKey(prefixSummary, collection.Id))
		err = errors.Join(err, scanErr)
		if err == nil && !hasStripes {
			err = (&transaction{tx: tx}).saveRegions(rules, collection.Region)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
