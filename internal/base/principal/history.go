package principal

import (
	"cmp"
	"crypto/rand"
	"math"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
)

// AuthorityGeneration is the generation of credentials that a command issues from the key of a site's authority, and
// keeps in memory. No revocation or restore ends them.
const AuthorityGeneration = math.MaxUint64

// HistoryID is pb.History.Id. The history before the first restore under federation version 4 has the zero value.
type HistoryID [16]byte

// NewHistoryID returns a random ID.
func NewHistoryID() (id HistoryID) {
	_, _ = rand.Read(id[:]) // It never fails.
	return id
}

// DecodeHistoryID is the inverse of Encode.
func DecodeHistoryID(encoded []byte) (id HistoryID) {
	copy(id[:], encoded)
	return id
}

// Encode returns nil for the zero value.
func (id HistoryID) Encode() []byte {
	if id == (HistoryID{}) {
		return nil
	}
	return id[:]
}

// FindHistory returns the history that has accessIndex, among that of registry and the restored ranges of its
// ancestors. These ranges are disjoint.
func FindHistory(registry *pb.SiteRegistry, accessIndex uint64) (_ HistoryID, found bool) {
	history := registry.GetHistory()
	if accessIndex >= history.GetFirstIndex() {
		return DecodeHistoryID(history.GetId()), true
	}
	for _, ancestor := range history.GetAncestors() {
		if accessIndex >= ancestor.FirstIndex && accessIndex <= ancestor.RestoredIndex {
			return DecodeHistoryID(ancestor.Id), true
		}
	}
	return HistoryID{}, false
}

// VerifyHistory returns errcode.Denied unless the history of registry contains the log entry that authorized the
// credentials of principal.
func VerifyHistory(registry *pb.SiteRegistry, principal Principal) error {
	id, isValid := FindHistory(registry, principal.Generation)
	if isValid && id != principal.History {
		// An agent before federation version 4 omits the history of the reader that it names to a core.
		isValid = principal.History == HistoryID{} && !raftgroup.IsUndoneIndex(principal.Generation, registry)
	}
	if isValid || principal.Generation == AuthorityGeneration {
		return nil
	}
	return errcode.New(errcode.Denied, "the credentials of %s were revoked by a restore of metadata that lacks them; %s",
		principal, revocationHints[principal.Role])
}

// VerifyCredentials is VerifyHistory and VerifyNotRevoked. site is that of principal in registry.
func VerifyCredentials(registry *pb.SiteRegistry, site *pb.Site, principal Principal) error {
	return cmp.Or(VerifyNotRevoked(site, ClearUndoneGeneration(principal, registry)), VerifyHistory(registry, principal))
}

// VerifySiteConfirmed returns errcode.Denied for a user, agent or administrator of a suspended site.
func VerifySiteConfirmed(site *pb.Site, principal Principal) error {
	if !site.GetIsSuspended() || principal.Role.IsSiteNode() || principal.Generation == AuthorityGeneration {
		return nil
	}
	return errcode.New(errcode.Denied, "%s is suspended after a restore of the metadata, until an administrator of site %s "+
		"runs 'fedstore restore confirm --config FILE' with the configuration file of its gateway", principal, principal.Site)
}
