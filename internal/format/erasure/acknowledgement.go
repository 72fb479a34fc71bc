package erasure

import (
	"encoding/binary"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// acknowledgementContext separates these signatures from every other use of a store's key.
const acknowledgementContext = "fedstore group acknowledgement v1\x00"

// EncodeAcknowledgement returns the message that a store signs: an injective encoding of every
// field of acknowledgement but the signature.
func EncodeAcknowledgement(acknowledgement *pb.GroupAcknowledgement) []byte {
	message := []byte(acknowledgementContext)
	message = binary.BigEndian.AppendUint64(message, acknowledgement.GetStripeId())
	message = binary.BigEndian.AppendUint32(message, acknowledgement.GetGroupIndex())
	message = binary.BigEndian.AppendUint64(message, acknowledgement.GetGeneration())
	for _, fragment := range acknowledgement.GetFragments() {
		message = binary.BigEndian.AppendUint64(message, fragment.GetDiskId())
		message = binary.BigEndian.AppendUint32(message, uint32(len(fragment.GetHash())))
		message = append(message, fragment.GetHash()...)
	}
	return message
}
