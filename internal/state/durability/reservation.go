package durability

import (
	"encoding/binary"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/placement"
)

// getMaxStripeFormat does not use a constant of package erasure, because a rejection must not depend on the build.
func getMaxStripeFormat(federationVersion uint32) uint32 {
	if federationVersion < version.V2 {
		return 1
	}
	return 2
}

const (
	// MaxStripesPerReservation keeps a command and its result near 1.5 MiB.
	MaxStripesPerReservation = 1024
	// maxReservedStripesPerSession bounds the work of ending a session.
	maxReservedStripesPerSession = 4 * MaxStripesPerReservation
	maxRequestIDSize             = 64
)

// GetRequestResult returns the present state of the stripes that an earlier reservation or
// reassignment returned, or nil if requestID is empty or has not been applied. It fails if the
// session has ended.
func GetRequestResult(reader kv.Reader, sessionID, publisherID uint64, requestID []byte) ([]*pb.Stripe, error) {
	if _, err := getSession(reader, sessionCaller{sessionID, publisherID}); err != nil {
		return nil, err
	}
	if len(requestID) > maxRequestIDSize {
		return nil, errcode.New(errcode.Invalid, "request_id has %d bytes; the maximum is %d", len(requestID), maxRequestIDSize)
	}
	value, found, err := reader.Get(append(encodeKey(prefixRequest, sessionID), requestID...))
	if !found {
		return nil, err
	}
	firstID, stripes := binary.BigEndian.Uint64(value), make([]*pb.Stripe, binary.BigEndian.Uint64(value[8:]))
	for i := range stripes {
		if stripes[i], err = GetStripe(reader, firstID+uint64(i)); err != nil {
			return nil, err
		}
		if stripes[i] == nil {
			return nil, errcode.New(errcode.Conflict, "stripe %d was aborted", firstID+uint64(i))
		}
	}
	return stripes, nil
}

// saveResult stores stripes, whose IDs are consecutive, and makes them the result of requestID.
func (t *transaction) saveResult(caller sessionCaller, requestID []byte, stripes []*pb.Stripe) error {
	for _, stripe := range stripes {
		if err := t.saveStripe(stripe); err != nil {
			return err
		}
	}
	t.result.Stripes = stripes
	if len(requestID) == 0 {
		return nil
	}
	return t.setValue(append(encodeKey(prefixRequest, caller.sessionID), requestID...), appendNumbers(nil, stripes[0].Id, uint64(len(stripes))))
}

func (t *transaction) reserveStripes(caller sessionCaller, command *pb.ReserveStripesCommand) error {
	session, err := getSession(t.tx, caller)
	if err != nil {
		return err
	}
	if t.result.Stripes, err = GetRequestResult(t.tx, caller.sessionID, caller.publisherID, command.RequestId); err != nil || t.result.Stripes != nil {
		return err
	}
	if len(command.Stripes) == 0 || len(command.Stripes) > MaxStripesPerReservation {
		return errcode.New(errcode.Invalid, "a reservation has %d stripes; expected 1 to %d", len(command.Stripes), MaxStripesPerReservation)
	}
	if session.ReservedStripeCount += uint32(len(command.Stripes)); session.ReservedStripeCount > maxReservedStripesPerSession {
		return errcode.New(errcode.Invalid, "a session may hold at most %d open reservations", maxReservedStripesPerSession)
	}
	if err := t.checkPurpose(command.Purpose, command.Stripes[0].CollectionId); err != nil {
		return err
	}
	if err := t.checkTargetReservation(command); err != nil {
		return err
	}
	stripes := make([]*pb.Stripe, len(command.Stripes))
	for i, proposal := range command.Stripes {
		if err := CheckRegionVersion(t.tx, proposal.CollectionId, command.RegionVersion); err != nil {
			return err
		}
		t.header.LastStripeId++
		t.header.ReservedStripeCount++
		stripes[i] = &pb.Stripe{
			Id: t.header.LastStripeId, FormatVersion: proposal.FormatVersion, State: pb.StripeState_STRIPE_STATE_RESERVED,
			CollectionId: proposal.CollectionId, Region: proposal.Region, CollectionRegion: proposal.CollectionRegion,
			Layout: proposal.Layout, PayloadSize: proposal.PayloadSize, PublisherId: caller.publisherID, SessionId: caller.sessionID,
			KeyId: proposal.KeyId, IsCompacted: command.Purpose == pb.SessionPurpose_SESSION_PURPOSE_COMPACTION,
			CountsAllocatedBytes: proposal.CountsAllocatedBytes, CountsTrailers: t.table.CountsTrailers(proposal),
		}
		if err := addKeyUsage(t.header, stripes[i], 1); err != nil {
			return err
		}
		groups := proposal.Groups
		if i < len(command.Alternatives) {
			groups = placement.SelectEmptiestGroups(t.table, proposal, command.Alternatives[i].Groups)
		}
		for _, group := range groups {
			stripes[i].Groups = append(stripes[i].Groups, newPlacement(group, t.entry.Index))
			t.changedSites[group.Site] = true
		}
		if maxFormat := getMaxStripeFormat(t.entry.Version); proposal.FormatVersion == 0 || proposal.FormatVersion > maxFormat {
			return errcode.New(errcode.Invalid, "stripe format version is %d; expected 1 to %d", proposal.FormatVersion, maxFormat)
		}
		if t.table.MayUseRepairRoom, err = t.mayTargetUseRepairRoom(stripes[i], command.SourceStripeIds); err != nil {
			return err
		}
		err := placement.ReserveStripe(t.table, stripes[i])
		if err == nil && t.entry.Version >= version.V2 {
			err = placement.CheckRepairRoom(t.table, stripes[i])
		}
		if err == nil {
			err = t.addLayoutUsage(stripes[i], 1)
		}
		if err != nil {
			return err
		}
	}
	if err := countEarlierStripes(t.tx, t.header); err != nil {
		return err
	}
	t.table.Usages = t.header.LayoutUsages

	for _, stripe := range stripes {
		if err := t.saveSummary(stripe, command.Paths); err != nil {
			return err
		}
		if err := t.setValue(encodeKey(prefixSessionStripe, caller.sessionID, stripe.Id), nil); err != nil {
			return err
		}
	}
	session.RetainUntilNs, session.Purpose = max(session.RetainUntilNs, command.RetainUntilNs), command.Purpose
	if err := t.saveSession(caller, session); err != nil {
		return err
	}
	return t.saveResult(caller, command.RequestId, stripes)
}

// newPlacement returns the site, store and disks of group with generation.
func newPlacement(group *pb.Group, generation uint64) *pb.Group {
	result := &pb.Group{Site: group.GetSite(), Store: group.GetStore(), Generation: generation, Fragments: make([]*pb.Fragment, len(group.GetFragments()))}
	for i, fragment := range group.GetFragments() {
		result.Fragments[i] = &pb.Fragment{DiskId: fragment.DiskId}
	}
	return result
}

// loadSessionStripe returns the caller's open session and one of its stripes.
func (t *transaction) loadSessionStripe(caller sessionCaller, stripeID uint64) (*pb.ProtectSession, *pb.Stripe, error) {
	session, err := getSession(t.tx, caller)
	if err != nil {
		return nil, nil, err
	}
	stripe, err := GetSessionStripe(t.tx, caller.sessionID, caller.publisherID, stripeID)
	return session, stripe, err
}

// GetSessionStripe returns a stripe that the session reserved.
func GetSessionStripe(reader kv.Reader, sessionID, publisherID, stripeID uint64) (*pb.Stripe, error) {
	stripe, err := GetStripe(reader, stripeID)
	if err != nil {
		return nil, err
	}
	if stripe == nil {
		return nil, errcode.New(errcode.Conflict, "stripe %d is not reserved: it was aborted, or its protect session ended or expired", stripeID)
	}
	if stripe.SessionId != sessionID || stripe.PublisherId != publisherID {
		return nil, errcode.New(errcode.Denied, "stripe %d belongs to another protect session", stripeID)
	}
	return stripe, nil
}

// reassignGroups moves groups of a reserved stripe, provided that each still has the generation
// from which the move was planned.
func (t *transaction) reassignGroups(caller sessionCaller, command *pb.ReassignGroupsCommand) error {
	session, stripe, err := t.loadSessionStripe(caller, command.StripeId)
	if err != nil {
		return err
	}
	if t.result.Stripes, err = GetRequestResult(t.tx, caller.sessionID, caller.publisherID, command.RequestId); err != nil || t.result.Stripes != nil {
		return err
	}
	if stripe.State != pb.StripeState_STRIPE_STATE_RESERVED {
		return errcode.New(errcode.Conflict, "stripe %d is already committed", stripe.Id)
	}
	fragmentBytes, err := placement.GetFragmentBytes(stripe)
	if err != nil {
		return err
	}
	firstRetired := len(stripe.RetiredGroups)
	for _, proposal := range command.Placements {
		if int(proposal.GroupIndex) >= len(stripe.Groups) || proposal.Group == nil {
			return errcode.New(errcode.Invalid, "stripe %d has no group %d", stripe.Id, proposal.GroupIndex)
		}
		current, replacement := stripe.Groups[proposal.GroupIndex], newPlacement(proposal.Group, t.entry.Index)
		if current.Generation != proposal.Group.Generation {
			return errcode.New(errcode.Conflict, "group %d of stripe %d has generation %d, not %d", proposal.GroupIndex, stripe.Id, current.Generation, proposal.Group.Generation)
		}
		if placement.HasSameDisks(current, replacement) && !t.hasReturnedSince(current, current.Generation) {
			continue // the writer repeats its upload
		}
		t.retireGroup(stripe, proposal.GroupIndex, placement.SubtractGroup(current, replacement), fragmentBytes)
		stripe.Groups[proposal.GroupIndex] = replacement
		if err := placement.Validate(stripe, t.table); err != nil {
			return err
		}
		if err := placement.ReserveGroup(t.table, placement.SubtractGroup(replacement, current), fragmentBytes); err != nil {
			return err
		}
		t.changedSites[replacement.Site] = true
	}

	if err := t.queueDeletions(stripe.Id, stripe.RetiredGroups[firstRetired:]); err != nil {
		return err
	}
	if err := t.saveSession(caller, session); err != nil {
		return err
	}
	return t.saveResult(caller, command.RequestId, []*pb.Stripe{stripe})
}

func (t *transaction) abortStripe(caller sessionCaller, command *pb.AbortStripeCommand) error {
	session, stripe, err := t.loadSessionStripe(caller, command.StripeId)
	if errcode.Get(err) == errcode.Conflict {
		return nil // the stripe or its session is gone, so nothing is reserved
	}
	if err != nil {
		return err
	}
	if stripe.State == pb.StripeState_STRIPE_STATE_RESERVED {
		session.ReservedStripeCount--
	} else if !isAwaitingSwitch(stripe) {
		return errcode.New(errcode.Conflict, "stripe %d is already committed", stripe.Id)
	}
	if err := t.deleteStripe(stripe); err != nil {
		return err
	}
	return t.saveSession(caller, session)
}
