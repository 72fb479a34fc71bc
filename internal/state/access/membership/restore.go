package membership

import (
	"encoding/binary"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/version"
)

// PrepareRestore adapts the state of a backup to a new history that begins at entry and at the core
// of siteName. entry.Index exceeds every index of the lost history.
//
// It drops all tokens, approvals and permissions to sign in, since they may have been used after the backup, and skips
// the site and publisher IDs that may have been given out.
func PrepareRestore(tx kv.Writer, entry kv.LogEntry, siteName string) error {
	registry, err := GetRegistry(tx)
	if err != nil {
		return err
	}
	t := &transaction{Writer: tx, entry: entry, registry: registry}
	site, err := t.getSite(siteName)
	if err != nil {
		return err
	}
	if err := requireNotExpelled(site); err != nil {
		return err
	}
	if HasLeft(site) {
		return errcode.New(errcode.Denied, "site %s has left the federation, and its return needs approvals; "+
			"restore the backup at another site", siteName)
	}
	site.Retired, site.IsLeavePending = false, false // The only voter cannot be lost.
	if !slices.Contains(registry.Voters, siteName) {
		registry.Voters = append([]string{siteName}, registry.Voters[:min(len(registry.Voters), MaxVoterCount-1)]...)
	}
	for _, other := range registry.Sites {
		// Grace periods begin again. A lost site has none, and an audit needs the time of its departure.
		if other.Outages = nil; other.State != pb.SiteState_SITE_STATE_LOST || other == site || entry.Version < version.V5 {
			other.StateSinceNs = entry.TimeNanos
		}
	}
	registry.SealedWithdrawals, registry.LostFederationVersion = nil, 0
	registry.LastSiteId = max(registry.LastSiteId, uint32(len(registry.Sites))) + maxSiteCount
	_, err = t.changeState(site, GetPresentState(site, entry.TimeNanos))
	return errors.Join(err, t.markLaterSitesLost(), dropSignInPermissions(tx),
		tx.DeleteRange([]byte(admissionPrefix), kv.GetPrefixEnd([]byte(admissionPrefix))),
		t.deletePrefix([]byte(approvalPrefix)),
		tx.DeleteRange([]byte(userTokenPrefix), kv.GetPrefixEnd([]byte(userTokenPrefix))),
		tx.Set([]byte(publisherCountKey), binary.BigEndian.AppendUint64(nil, entry.Index)))
}

func dropSignInPermissions(tx kv.Writer) error {
	return kv.ScanPrefix(tx, []byte(userPrefix), func(key, value []byte) error {
		user := &pb.User{}
		if err := proto.Unmarshal(value, user); err != nil || !user.MayBindAccount {
			return err
		}
		user.MayBindAccount = false
		return kv.SetMessage(tx, key, user)
	})
}

// RecordSkippedIndexes adds to the registry the indexes that the restore at entry skips after knownIndex, and those
// that newest has after backupIndex. It precedes PrepareRestore.
func RecordSkippedIndexes(tx kv.Writer, entry kv.LogEntry, backupIndex, knownIndex uint64, newest *pb.SiteRegistry) error {
	registry, err := GetRegistry(tx)
	if err != nil {
		return err
	}
	for _, skipped := range newest.GetSkippedIndexes() {
		if !raftgroup.IsLaterHistory(backupIndex, skipped.KnownIndex) {
			registry.SkippedIndexes = append(registry.SkippedIndexes, skipped)
		}
	}
	registry.SkippedIndexes = append(registry.SkippedIndexes,
		&pb.SkippedIndexes{KnownIndex: max(knownIndex, backupIndex), RestoreIndex: entry.Index})
	return kv.SetMessage(tx, []byte(registryKey), registry)
}
