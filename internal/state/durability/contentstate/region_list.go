package contentstate

import (
	"bytes"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// maxRulePageBytes keeps a page, with its framing, under gRPC's limit of 4 MiB.
const maxRulePageBytes = 1 << 20

// ListRegionRules returns the page of the rules of a collection that starts at firstPath.
func ListRegionRules(reader kv.Reader, collectionID uint64, firstPath []byte) (*pb.ListRegionRulesResponse, error) {
	prefix, page := EncodeRuleKey(collectionID, nil), &pb.ListRegionRulesResponse{}
	byteCount := 0
	addRule := func(key []byte, rule *pb.RegionRule) error {
		path := bytes.Clone(key[len(prefix):])
		if byteCount >= maxRulePageBytes {
			page.NextPath = path
			return kv.ErrStopScan
		}
		byteCount += len(key) + proto.Size(rule)
		page.Rules = append(page.Rules, &pb.ListRegionRulesResponse_PathRule{Path: path, Rule: rule})
		return nil
	}
	return page, scanMessages(reader, EncodeRuleKey(collectionID, firstPath), kv.GetPrefixEnd(prefix), addRule)
}
