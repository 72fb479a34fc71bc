package keyepoch

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/format/threshold"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

// PrepareRestore adapts the state of a backup to a new history that begins at entry, whose index
// exceeds every index and epoch of the lost history.
//
// Keys may have been reshared or generated since the backup, and the shares of the backup's epochs
// erased. The holders then keep their newer shares, and the first to connect has its epochs adopted.
func PrepareRestore(tx kv.Writer, entry kv.LogEntry) error {
	state, err := GetState(tx)
	if err != nil {
		return err
	}
	return setState(tx, &pb.KeyState{Version: entry.Index, Current: state.GetCurrent(), LastEpoch: entry.Index, RestoredEpoch: entry.Index})
}

// ExposeKeysAfterMerge has the keys reshared if the restore has merged a new authority or a revoked gateway into the
// registry of source, as ApplyMembership did in the lost history. It follows PrepareRestore.
func ExposeKeysAfterMerge(tx kv.Writer, source kv.Reader) error {
	state, stateErr := GetState(tx)
	before, beforeErr := membership.GetRegistry(source)
	after, err := membership.GetRegistry(tx)
	if err := cmp.Or(stateErr, beforeErr, err); err != nil {
		return err
	}
	isChanged := func(site *pb.Site) bool {
		earlier := membership.FindSite(before, site.Name)
		return !bytes.Equal(earlier.GetCaCertificate(), site.CaCertificate) ||
			slices.ContainsFunc(site.Revocations, func(revocation *pb.CredentialRevocation) bool {
				return revocation.Role == string(principal.RoleGateway) &&
					!slices.ContainsFunc(earlier.GetRevocations(), func(other *pb.CredentialRevocation) bool { return proto.Equal(other, revocation) })
			})
	}
	if !slices.ContainsFunc(after.Sites, isChanged) {
		return nil
	}
	for _, key := range ListKeys(state) {
		key.IsExposed = true
	}
	return setState(tx, state)
}

// IsAdoptable reports whether epoch may have been activated in a history that a restore has lost.
func IsAdoptable(state *pb.KeyState, epoch *pb.KeyEpoch) bool {
	return ListKeys(state).Find(epoch.GetKeyId()).GetEpoch() < epoch.GetEpoch() &&
		epoch.GetEpoch() < state.GetRestoredEpoch()
}

// adoptEpoch is safe because an epoch is activated only after all its holders have stored their shares.
func adoptEpoch(state *pb.KeyState, entry kv.LogEntry, site string, epoch *pb.KeyEpoch) error {
	current := ListKeys(state).Find(epoch.GetKeyId())
	if !IsAdoptable(state, epoch) {
		return errcode.New(errcode.Conflict, "key epoch %d is not between the current epoch %d and a restore",
			epoch.GetEpoch(), current.GetEpoch())
	}
	if _, err := threshold.ParseSharing(epoch); err != nil || GetHolder(epoch, site) == nil ||
		current != nil && !IsSameKey(epoch, current) {
		return errcode.New(errcode.Invalid, "key epoch %d of site %q is malformed or belongs to another key", epoch.GetEpoch(), site)
	}
	// The lost history may have activated it before the exposure.
	if entry.Version >= version.V5 && slices.ContainsFunc(ListKeys(state), (*pb.KeyEpoch).GetIsExposed) {
		epoch.IsExposed = true
	}
	activateEpoch(state, epoch)
	return nil
}
