package principal

import (
	"fmt"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// EncodeJoinProof returns the message that an invitation signs. It covers everything that the
// candidate asks for, so the signature is of no use for another authority or address.
func EncodeJoinProof(federationID string, candidate *pb.Site) []byte {
	return fmt.Appendf(nil, "fedstore join v1 %x %x %x %x %x %x %d %d", federationID, candidate.GetName(), candidate.GetCaCertificate(),
		candidate.GetCoreAddress(), candidate.GetGatewayAddresses(), candidate.GetRegions(), candidate.GetPledgeBytes(), candidate.GetLinkBytesPerSecond())
}

// EncodeLoginProof returns the message that a user's token signs to have publicKey certified.
func EncodeLoginProof(federationID, address string, publicKey []byte) []byte {
	return fmt.Appendf(nil, "fedstore login v1 %x %x %x", federationID, address, publicKey)
}
