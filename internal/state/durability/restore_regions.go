package durability

import (
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// GetRegionKeyPrefix returns the prefix of the keys that CarryOverRegions reads.
func GetRegionKeyPrefix() []byte { return encodeKey(prefixRegions) }

// CarryOverRegions adds the confirmed region rules of later, a state that is ahead of the backup in tx. Each is
// pending as well, because the backup may have wider stripes of its path.
func CarryOverRegions(tx kv.Writer, entry kv.LogEntry, later kv.Reader) (ruleCount int, _ error) {
	t, err := beginTransaction(tx, entry)
	if err != nil {
		return 0, err
	}
	pathOffset := len(encodeRuleKey(0, nil))
	err = kv.ScanPrefix(later, GetRegionKeyPrefix(), func(key, value []byte) error {
		if len(key) < pathOffset {
			return nil
		}
		confirmed := &pb.RegionRule{}
		if err := proto.Unmarshal(value, confirmed); err != nil || confirmed.Region == "" {
			return err
		}
		rules, err := LoadRegionRules(tx, t.table, decodeNumber(key, 0))
		if err != nil {
			return err
		}
		if isKnown, err := rules.isConfirmed(key[pathOffset:], confirmed.Region); err != nil || isKnown {
			return err
		}
		ruleCount++
		rules.Version++
		rule := &pb.RegionRule{Region: confirmed.Region, PendingRegion: confirmed.Region, LastStripeId: entry.Index}
		return errors.Join(t.setMessage(key, rule), t.saveRegions(rules, confirmed.Region))
	})
	return ruleCount, err
}
