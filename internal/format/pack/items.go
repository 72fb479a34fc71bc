package pack

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// SumItems returns the checksum of what a writer's items say about their records, except whether they are abandoned. It names
// each field, because writers and cores of different releases must agree on it.
func SumItems(items []*pb.PackItem) uint64 {
	digest := xxhash.New()
	var buffer []byte
	appendNumbers := func(numbers ...uint64) {
		for _, number := range numbers {
			buffer = binary.AppendUvarint(buffer, number)
		}
	}
	for _, item := range items {
		file, extent, record := item.GetFile(), item.GetExtent(), item.GetRecord()
		for _, field := range [...][]byte{file.GetPath(), file.GetHash(), extent.GetLabelSalt(), record.GetBaseHash(), record.GetLabelSalt()} {
			buffer = append(binary.AppendUvarint(buffer, uint64(len(field))), field...)
		}
		appendNumbers(file.GetCollectionId(), file.GetSize(), uint64(file.GetType()), uint64(file.GetMode()), uint64(file.GetMtimeNs()),
			extent.GetStripeId(), extent.GetOffset(), extent.GetFirstBlock(), extent.GetBlockCount(),
			uint64(record.GetSize()), uint64(record.GetRootSize()), uint64(record.GetChecksum()),
			uint64(len(record.GetPages())), uint64(len(record.GetDroppedRanges())), uint64(len(record.GetParts())))
		for _, run := range record.GetPages() {
			appendNumbers(uint64(run.GetTier()), run.GetFirstIndex(), run.GetPageCount())
		}
		for _, dropped := range record.GetDroppedRanges() {
			appendNumbers(dropped.GetOriginStripeId(), uint64(dropped.GetOriginOffset()), uint64(dropped.GetSize()))
		}
		for _, part := range record.GetParts() {
			appendNumbers(part.GetStripeId(), part.GetOffset())
		}
		_, _ = digest.Write(buffer) // It never fails.
		buffer = buffer[:0]
	}
	return digest.Sum64()
}

// HasIntactItems reports false if the items of request differ from its checksum. Earlier writers send none.
func HasIntactItems(request *pb.CommitStripeRequest) bool {
	return request.ItemsChecksum == nil || *request.ItemsChecksum == SumItems(request.Items)
}
