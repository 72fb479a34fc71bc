package membership

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
)

// BeginHistory starts the history id at entry, as a continuation of the restored state, whose last access entry had
// restoredIndex. That suspends every site, collection and project, with one write. It is the last step of a restore
// in the access group.
func BeginHistory(tx kv.Writer, entry kv.LogEntry, id principal.HistoryID, restoredIndex uint64) error {
	registry, err := GetRegistry(tx)
	if err != nil {
		return err
	}
	parent := registry.History
	if id == (principal.HistoryID{}) || restoredIndex < parent.GetFirstIndex() || restoredIndex >= entry.Index {
		return errcode.New(errcode.Invalid, "history %x has restoredIndex %d, expected a nonzero ID and an index from %d to %d",
			id, restoredIndex, parent.GetFirstIndex(), entry.Index-1)
	}
	ancestor := &pb.AncestorHistory{Id: parent.GetId(), FirstIndex: parent.GetFirstIndex(), RestoredIndex: restoredIndex}
	registry.History = &pb.History{
		Id: id.Encode(), FirstIndex: entry.Index, TimeNs: entry.TimeNanos, Ancestors: append(parent.GetAncestors(), ancestor),
	}
	for _, site := range registry.Sites {
		site.IsSuspended, site.ConfirmationTimeNs = true, 0
	}
	registry.Version = max(registry.Version, entry.Index)
	return kv.SetMessage(tx, []byte(registryKey), registry)
}

// RecordRestoringSite follows BeginHistory.
func RecordRestoringSite(tx kv.Writer, siteName string) error {
	registry, err := GetRegistry(tx)
	if err != nil {
		return err
	}
	registry.History.RestoringSite = siteName
	return kv.SetMessage(tx, []byte(registryKey), registry)
}

// maxRestoredLoginCount keeps AncestorHistory.restored_login_digests, which every node and profile caches, at 8 KiB.
const maxRestoredLoginCount = 256

// RecordLostLogins follows BeginHistory if source, the restored state of stateNanos, precedes version.V4.
func RecordLostLogins(tx kv.Writer, source kv.Reader, stateNanos int64) error {
	registry, err := GetRegistry(tx)
	var tokens []*pb.TokenRecord
	scanErr := kv.ScanPrefix(source, []byte(userTokenPrefix), func(_, value []byte) error {
		token := &pb.TokenRecord{}
		err := proto.Unmarshal(value, token)
		if len(token.RedeemedDigest) > 0 {
			tokens = append(tokens, token)
		}
		return err
	})
	if err := cmp.Or(err, scanErr); err != nil {
		return err
	}
	slices.SortStableFunc(tokens, func(a, b *pb.TokenRecord) int { return cmp.Compare(b.ExpiresNs, a.ExpiresNs) })
	ancestor := registry.History.Ancestors[0]
	for _, token := range tokens[:min(len(tokens), maxRestoredLoginCount)] {
		ancestor.RestoredLoginDigests = append(ancestor.RestoredLoginDigests, token.RedeemedDigest)
	}
	ancestor.LostLoginsStartNs, ancestor.LostLoginsEndNs = stateNanos, registry.History.TimeNs
	return kv.SetMessage(tx, []byte(registryKey), registry)
}

// ListSitesLeftBeforeRestore returns the sites that have left, and are still suspended. A suspended site begins no leave, so
// they took no fragment that the last restore has preserved, or have been drained since.
func ListSitesLeftBeforeRestore(registry *pb.SiteRegistry) (siteNames []string) {
	for _, site := range registry.GetSites() {
		if HasLeft(site) && site.IsSuspended {
			siteNames = append(siteNames, site.Name)
		}
	}
	return siteNames
}

// ConfirmSite ends the suspension of the users and agents of the site of actor.
func ConfirmSite(tx kv.Writer, entry kv.LogEntry, actor principal.Principal) error {
	// The restore may have lost the revocation of an administrator's profile.
	if actor.Role != principal.RoleAdmin || actor.Generation != principal.AuthorityGeneration {
		return errcode.New(errcode.Denied, "confirming site %s needs the key of its authority: run "+
			"'fedstore restore confirm --config FILE' with the configuration file of its gateway", actor.Site)
	}
	registry, err := GetRegistry(tx)
	if err != nil {
		return err
	}
	t := &transaction{Writer: tx, entry: entry, actorSite: actor.Site, registry: registry}
	site, err := t.getSite(actor.Site)
	if err != nil || !site.IsSuspended {
		return err
	}
	site.IsSuspended, site.ConfirmationTimeNs = false, entry.TimeNanos
	_, err = t.saveRegistry()
	return err
}
