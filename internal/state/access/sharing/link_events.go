package sharing

import (
	"fmt"

	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// EncodeLinkEvents returns the value of pb.StageMirroring.link_events. Compression lets one log entry hold several
// times as many links, since each target occurs twice and shares most of its path with others.
func EncodeLinkEvents(events []*pb.LinkEvent) ([]byte, error) {
	if len(events) == 0 {
		return nil, nil
	}
	encoded, err := proto.Marshal(&pb.LinkEventList{Events: events})
	return s2.EncodeBetter(nil, encoded), err
}

func decodeLinkEvents(compressed []byte) ([]*pb.LinkEvent, error) {
	if len(compressed) == 0 {
		return nil, nil
	}
	var list pb.LinkEventList
	encoded, err := s2.Decode(nil, compressed)
	if err == nil {
		err = proto.Unmarshal(encoded, &list)
	}
	if err != nil {
		return nil, fmt.Errorf("decode %d bytes of link events: %w", len(compressed), err)
	}
	return list.Events, nil
}
