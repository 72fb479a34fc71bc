package recovery

import (
	"errors"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/contentstate"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// RecordCollectionRegions adds its own region to the used regions of each of collections that has no stripe in the
// restored state. Only stripes otherwise tell addRegionExclusions which region contains those of the rules that its
// agent repeats.
func RecordCollectionRegions(tx kv.Writer, collections []*pb.Collection) error {
	t := &contentstate.Transaction{}
	t.Tx = tx
	for _, collection := range collections {
		rules, err := contentstate.LoadRegionRules(tx, nil, collection.Id)
		hasStripes, scanErr := keyspace.HasKeyWithPrefix(tx, keyspace.EncodeKey(keyspace.PrefixSummary, collection.Id))
		err = errors.Join(err, scanErr)
		if err == nil && !hasStripes {
			err = t.SaveRegions(rules, collection.Region)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
