package membership

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
)

// CarryOverOtherHistory gives the backup in tx the expulsions, revocations and disabled users of other, a directory
// that does not continue the backup's history, and describes the changes. The generations of two histories have no
// order, so such a revocation covers all credentials that precede the restore at entry. The directory also gets
// other's name changes and sealed withdrawals.
func CarryOverOtherHistory(tx kv.Writer, entry kv.LogEntry, other *pb.Directory) (changes []string, _ error) {
	directory, err := GetDirectory(tx)
	if err != nil {
		return nil, err
	}
	c := &carryOver{Writer: tx, directory: directory}
	addNameChanges(directory, other.GetNameChanges()...)
	addSealedWithdrawals(directory, other.GetSealedWithdrawals()...)
	for _, site := range directory.Sites {
		otherSite := proto.CloneOf(FindSite(other, site.Name))
		if otherSite.GetId() != site.Id {
			continue
		}
		otherSite.Revocations = slices.DeleteFunc(otherSite.Revocations, func(revocation *pb.CredentialRevocation) bool {
			return hasInheritedRevocation(directory, site, revocation)
		})
		for _, revocation := range otherSite.Revocations {
			revocation.MinGeneration = max(revocation.MinGeneration, entry.Index)
		}
		c.copyExpulsion(site, otherSite)
		if err := cmp.Or(c.copyRevocations(site, otherSite), c.disableUsers(site, otherSite)); err != nil {
			return nil, err
		}
	}
	return c.changes, kv.SetMessage(tx, []byte(directoryKey), directory)
}

// hasInheritedRevocation reports whether site has revocation, or has replaced it with a later one.
func hasInheritedRevocation(directory *pb.Directory, site *pb.Site, revocation *pb.CredentialRevocation) bool {
	index := revocation.MinGeneration
	isSkipped := slices.ContainsFunc(directory.SkippedIndexes, func(skipped *pb.SkippedIndexes) bool {
		return skipped.KnownIndex < index && index < skipped.RestoreIndex
	})
	return !isSkipped && slices.ContainsFunc(site.Revocations, func(own *pb.CredentialRevocation) bool {
		return own.Role == revocation.Role && own.Name == revocation.Name && own.MinGeneration >= index
	})
}
