package manifests

import (
	"crypto/ed25519"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/erasure"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

// IsSignedFor reports whether the store of group signed acknowledgement for the generation of group.
func IsSignedFor(table *keyspace.SiteTable, group *pb.Group, acknowledgement *pb.GroupAcknowledgement) bool {
	publicKey := table.GetStore(group.Site, group.Store).GetPublicKey()
	return acknowledgement.Generation == group.Generation && len(publicKey) == ed25519.PublicKeySize &&
		ed25519.Verify(publicKey, erasure.EncodeAcknowledgement(acknowledgement), acknowledgement.Signature)
}
