package keyepoch

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

// ApplyMembership is membership.Apply with the conditions and effects that concern the keys.
func ApplyMembership(tx kv.Writer, entry kv.LogEntry, command *pb.MembershipCommand) ([]byte, error) {
	change, _ := membership.ParseChange(command.GetApproveSite().GetRequestId())
	revokesGateway := command.GetRevokeCredentials().GetNodeRole() == string(principal.RoleGateway)
	concernsKeys := revokesGateway || change.Kind == membership.ChangeAuthority || command.GetCompleteLeave() != nil
	if entry.Version < version.V3 || !concernsKeys {
		return membership.Apply(tx, entry, command)
	}
	state, stateErr := GetState(tx)
	before, registryErr := membership.GetRegistry(tx)
	if err := cmp.Or(stateErr, registryErr); err != nil {
		return nil, err
	}
	if request := command.GetCompleteLeave(); request != nil {
		if err := CheckDeparture(state, before, request.GetSite()); err != nil {
			return nil, err
		}
	}
	result, err := membership.Apply(tx, entry, command)
	if err != nil {
		return nil, err
	}
	after, err := membership.GetRegistry(tx)
	isAuthorityReplaced := !bytes.Equal(membership.FindSite(before, change.Site).GetCaCertificate(),
		membership.FindSite(after, change.Site).GetCaCertificate())
	if err != nil || !revokesGateway && !isAuthorityReplaced {
		return result, err
	}
	for _, key := range ListKeys(state) {
		key.IsExposed = true
	}
	state.Attempt, state.Version = nil, entry.Index // The thief may have joined the attempt.
	return result, setState(tx, state)
}

// CheckDeparture returns errcode.Conflict while the log shows that a key needs siteName, which is leaving or being
// expelled. Only the expulsion of a site that was declared lost does not need a margin of two without it.
func CheckDeparture(state *pb.KeyState, registry *pb.SiteRegistry, siteName string) error {
	site, attempt := membership.FindSite(registry, siteName), state.GetAttempt()
	isExpulsion := site.GetExpulsionIndex() != 0
	if isExpulsion && site.GetRetired() {
		return nil
	}
	for _, key := range ListKeys(state) {
		others := slices.DeleteFunc(ListRemainingHolders(key, registry),
			func(holder string) bool { return holder == siteName || !HasShare(key, holder) })
		if requiredCount := int(key.GetThreshold()) + ToleratedLossCount; len(others) < requiredCount {
			return errcode.New(errcode.Conflict, "federation key %d needs %d holders besides %s to survive two "+
				"site losses, and has %d; admit a replacement", key.GetKeyId(), requiredCount, siteName, len(others))
		}
		if !isExpulsion && GetHolder(key, siteName) != nil {
			return errcode.New(errcode.Conflict, "%s is handing over its key share, which needs %d other holders "+
				"that are not leaving, and waits for each until its grace period ends",
				siteName, key.GetThreshold()+ToleratedLossCount)
		}
	}
	if attempt.GetPhase() != pb.KeyPhase_KEY_PHASE_JOIN && GetParticipant(attempt, siteName) != nil {
		return errcode.New(errcode.Conflict, "%s is receiving a share of key epoch %d", siteName, attempt.GetEpoch())
	}
	return nil
}
