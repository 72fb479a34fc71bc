package durability

import (
	"errors"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// ListExtractedKeyPrefixes returns the prefixes of the keys that a restore reads from a later state.
func ListExtractedKeyPrefixes() [][]byte {
	return [][]byte{{prefixRegions}, {prefixSnapshotState}, {prefixHeader}, {prefixSite}}
}

// HasLaterSaves reports whether later, a state that is ahead of backup, has further stripes, snapshots or copies.
func HasLaterSaves(backup, later kv.Reader) (hasSaves bool, _ error) {
	header, err := GetHeader(backup)
	laterHeader, laterError := GetHeader(later)
	if err := errors.Join(err, laterError); err != nil {
		return false, err
	}
	hasSaves = laterHeader.LastStripeId > max(header.LastStripeId, GetRestoreLogIndex(laterHeader.Restores))
	err = scanMessages(later, []byte{prefixSnapshotState}, []byte{prefixSnapshotState + 1},
		func(key []byte, laterState *pb.SnapshotState) error {
			state, err := GetSnapshotState(backup, decodeNumber(key, 0))
			hasSaves = hasSaves || laterState.LastSnapshotId > state.GetLastSnapshotId()
			return err
		})
	if hasSaves || err != nil {
		return hasSaves, err
	}
	err = kv.ScanPrefix(later, encodeKey(prefixCopy), func(key, _ []byte) error {
		if _, found, err := backup.Get(key); found || err != nil {
			return err
		}
		hasSaves = true
		return kv.ErrStopScan
	})
	return hasSaves, err
}

// PinHeldCopies keeps the copies that a project holds until their owners release them. A restore that deletes a
// tag needs it, because a lost tag may have held the same copies.
func PinHeldCopies(tx kv.Writer, projectID uint64) error {
	t := &transaction{tx: tx}
	return kv.ScanPrefix(tx, encodeKey(prefixHold, projectID), func(key, _ []byte) error {
		path, hash := splitCopyKey(key[8:])
		durableCopy, err := GetCopy(tx, decodeNumber(key, 1), path, hash)
		if durableCopy == nil {
			return err
		}
		durableCopy.IsPinned = true
		return t.saveCopy(durableCopy)
	})
}

// CarryOverRegions adds the confirmed region rules of later, a state that is ahead of the backup in tx. Each is
// pending as well, because the backup may have wider stripes of its path.
func CarryOverRegions(tx kv.Writer, entry kv.LogEntry, later kv.Reader) (ruleCount int, _ error) {
	t, err := beginTransaction(tx, entry)
	if err != nil {
		return 0, err
	}
	pathOffset := len(encodeRuleKey(0, nil))
	err = kv.ScanPrefix(later, encodeKey(prefixRegions), func(key, value []byte) error {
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
		// A region that equals a confirmed one is recorded too, since a later site may join only one of them.
		isKnown, err := rules.isConfirmed(key[pathOffset:], confirmed.Region)
		if err != nil || isKnown && slices.Contains(rules.Regions, confirmed.Region) {
			return err
		}
		rules.Version++
		if _, hasRule, err := tx.Get(key); err != nil || isKnown && hasRule { // The backup's rule may be narrower.
			return errors.Join(err, t.saveRegions(rules, confirmed.Region))
		}
		ruleCount++
		rule := &pb.RegionRule{Region: confirmed.Region, PendingRegion: confirmed.Region, LastStripeId: entry.Index}
		return errors.Join(t.setMessage(key, rule), t.saveRegions(rules, confirmed.Region))
	})
	return ruleCount, err
}

// planCancellation returns the commands for cancel. A confirmed rule that a restored backup violates is left pending
// instead, because only then does it bind repairs.
func (r *RegionRules) planCancellation(
	cancel *pb.NarrowRegionCommand, collectionRegion string, isExpelled func(site string) bool,
) (commands []*pb.DurabilityCommand, _ error) {
	header, err := GetHeader(r.reader)
	if len(header.GetRestores()) == 0 {
		return newNarrowingCommands(cancel), err
	}
	pathsByRegion := map[string][][]byte{}
	for _, path := range cancel.Paths {
		rule, err := r.getRule(path)
		if err != nil {
			return nil, err
		}
		pathsByRegion[rule.Region] = append(pathsByRegion[rule.Region], path)
	}
	cancel.Paths = pathsByRegion[""]
	for _, region := range slices.Sorted(maps.Keys(pathsByRegion)) {
		if region == "" || region == cancel.Region {
			continue
		}
		begin := &pb.NarrowRegionCommand{CollectionId: r.collectionID, Region: region, Paths: pathsByRegion[region]}
		if violation, err := r.FindViolation(begin.Paths, collectionRegion, region, isExpelled); err != nil {
			return nil, err
		} else if violation == nil {
			cancel.Paths, begin.Paths = append(cancel.Paths, begin.Paths...), nil
		}
		commands = append(commands, newNarrowingCommands(begin)...)
	}
	return append(commands, newNarrowingCommands(cancel)...), nil
}
