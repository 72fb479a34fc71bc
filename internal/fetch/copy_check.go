package fetch

import (
	"context"
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/fetch/destination"
)

// With SourceDurable, content that is already in the output directory proves nothing about its copy. It is read
// again, unless an interrupted fetch of the same query wrote it from that copy. See journal/decisions/durable-fetch-check.md.

// discardSink is the sink of a file that is present, and whose durable copy is only verified.
type discardSink struct{}

func (discardSink) WriteBlock(uint64, []byte) error { return nil }
func (discardSink) Commit(context.Context) error    { return nil }
func (discardSink) Suspend()                        {}
func (discardSink) Discard()                        {}

// receiptSink records a receipt for each block that it has written.
type receiptSink struct {
	sink
	tree *destination.Tree
	// firstReceipt is that of block 0. Those of later blocks are consecutive.
	firstReceipt uint64
}

func (s receiptSink) WriteBlock(blockIndex uint64, data []byte) error {
	err := s.sink.WriteBlock(blockIndex, data)
	if err == nil {
		s.tree.AddReceipt(s.firstReceipt+blockIndex, len(data))
	}
	return err
}

func getQueryID(query *pb.ResolveFetchRequest) uint64 {
	return xxhash.Sum64(fmt.Appendf(nil, "%q %q %q", query.GetName(), query.GetPath(), query.GetSelectedPaths()))
}

// getCopyID identifies the content of entry and the location of its durable copy.
func getCopyID(entry *pb.Entry) uint64 {
	encoded := append(make([]byte, 0, 64), entry.GetFile().GetHash()...)
	for _, extent := range entry.GetExtents() {
		encoded = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(encoded, extent.GetStripeId()), extent.GetOffset())
	}
	if entry.GetIsCopyLost() {
		encoded = append(encoded, 1)
	}
	return xxhash.Sum64(encoded)
}

func getFirstReceipt(entry *pb.Entry) uint64 { return getCopyID(entry) ^ xxhash.Sum64(entry.GetPath()) }

// needsCopyCheck reports whether output counts only once its durable copy has been read.
func (d *directoryFetch) needsCopyCheck(output *destination.File) bool {
	return d.source == SourceDurable && output.IsPresent && !output.IsOwn
}
