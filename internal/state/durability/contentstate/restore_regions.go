package contentstate

import (
	"maps"
	"slices"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// ListExtractedKeyPrefixes returns the prefixes of the keys that the restore of release 6960906 reads from a core.
func ListExtractedKeyPrefixes() [][]byte {
	return [][]byte{{keyspace.PrefixRegions}, {keyspace.PrefixSnapshotState}, {keyspace.PrefixHeader}, {keyspace.PrefixSite}}
}

// planCancellation returns the commands for cancel. A confirmed rule that a restored backup violates is left pending
// instead, because only then does it bind repairs.
func (r *RegionRules) planCancellation(
	cancel *pb.NarrowRegionCommand, collectionRegion string, isExpelled func(site string) bool,
) (commands []*pb.DurabilityCommand, _ error) {
	header, err := keyspace.GetHeader(r.reader)
	if len(header.GetRestores()) == 0 {
		return newNarrowingCommands(cancel), err
	}
	pathsByRegion := map[string][][]byte{}
	for _, path := range cancel.Paths {
		rule, err := r.GetRule(path)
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
		begin := &pb.NarrowRegionCommand{CollectionId: r.CollectionID, Region: region, Paths: pathsByRegion[region]}
		if violation, err := r.FindViolation(begin.Paths, collectionRegion, region, isExpelled); err != nil {
			return nil, err
		} else if violation == nil {
			cancel.Paths, begin.Paths = append(cancel.Paths, begin.Paths...), nil
		}
		commands = append(commands, newNarrowingCommands(begin)...)
	}
	return append(commands, newNarrowingCommands(cancel)...), nil
}
