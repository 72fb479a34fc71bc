package contentstate

import (
	"encoding/binary"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
	"github.com/fedstore/fedstore/internal/state/durability/stripestate"
	"github.com/fedstore/fedstore/internal/state/durability/usagestate"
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
	if _, err := getSession(reader, SessionCaller{sessionID, publisherID}); err != nil {
		return nil, err
	}
	if len(requestID) > maxRequestIDSize {
		return nil, errcode.New(errcode.Invalid, "request_id has %d bytes; the maximum is %d", len(requestID), maxRequestIDSize)
	}
	value, found, err := reader.Get(append(keyspace.EncodeKey(keyspace.PrefixRequest, sessionID), requestID...))
	if !found {
		return nil, err
	}
	firstID, stripes := binary.BigEndian.Uint64(value), make([]*pb.Stripe, binary.BigEndian.Uint64(value[8:]))
	for i := range stripes {
		if stripes[i], err = stripestate.GetStripe(reader, firstID+uint64(i)); err != nil {
			return nil, err
		}
		if stripes[i] == nil {
			return nil, errcode.New(errcode.Conflict, "stripe %d was aborted", firstID+uint64(i))
		}
	}
	return stripes, nil
}

// saveResult stores stripes, whose IDs are consecutive, and makes them the result of requestID.
func (t *Transaction) saveResult(caller SessionCaller, requestID []byte, stripes []*pb.Stripe) error {
	for _, stripe := range stripes {
		if err := t.SaveStripe(stripe); err != nil {
			return err
		}
	}
	t.Result.Stripes = stripes
	if len(requestID) == 0 {
		return nil
	}
	return t.SetValue(append(keyspace.EncodeKey(keyspace.PrefixRequest, caller.SessionID), requestID...), keyspace.AppendNumbers(nil, stripes[0].Id, uint64(len(stripes))))
}

func (t *Transaction) ReserveStripes(caller SessionCaller, command *pb.ReserveStripesCommand) error {
	session, err := getSession(t.Tx, caller)
	if err != nil {
		return err
	}
	if t.Result.Stripes, err = GetRequestResult(t.Tx, caller.SessionID, caller.PublisherID, command.RequestId); err != nil || t.Result.Stripes != nil {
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
		if err := CheckRegionVersion(t.Tx, proposal.CollectionId, command.RegionVersion); err != nil {
			return err
		}
		t.Header.LastStripeId++
		t.Header.ReservedStripeCount++
		stripes[i] = &pb.Stripe{
			Id: t.Header.LastStripeId, FormatVersion: proposal.FormatVersion, State: pb.StripeState_STRIPE_STATE_RESERVED,
			CollectionId: proposal.CollectionId, Region: proposal.Region, CollectionRegion: proposal.CollectionRegion,
			Layout: proposal.Layout, PayloadSize: proposal.PayloadSize, PublisherId: caller.PublisherID, SessionId: caller.SessionID,
			KeyId: proposal.KeyId, IsCompacted: command.Purpose == pb.SessionPurpose_SESSION_PURPOSE_COMPACTION,
			CountsAllocatedBytes: proposal.CountsAllocatedBytes, CountsTrailers: t.Table.CountsTrailers(proposal),
		}
		if err := stripestate.AddKeyUsage(t.Header, stripes[i], 1); err != nil {
			return err
		}
		groups := proposal.Groups
		if i < len(command.Alternatives) {
			groups = placement.SelectEmptiestGroups(t.Table, proposal, command.Alternatives[i].Groups)
		}
		for _, group := range groups {
			stripes[i].Groups = append(stripes[i].Groups, stripestate.NewPlacement(group, t.Entry.Index))
			t.ChangedSites[group.Site] = true
		}
		if maxFormat := getMaxStripeFormat(t.Entry.Version); proposal.FormatVersion == 0 || proposal.FormatVersion > maxFormat {
			return errcode.New(errcode.Invalid, "stripe format version is %d; expected 1 to %d", proposal.FormatVersion, maxFormat)
		}
		if t.Table.MayUseRepairRoom, err = t.mayTargetUseRepairRoom(stripes[i], command.SourceStripeIds); err != nil {
			return err
		}
		err := placement.ReserveStripe(t.Table, stripes[i])
		if err == nil && t.Entry.Version >= version.V2 {
			err = placement.CheckRepairRoom(t.Table, stripes[i])
		}
		if err == nil {
			err = t.AddLayoutUsage(stripes[i], 1)
		}
		if err != nil {
			return err
		}
	}
	if err := stripestate.CountEarlierStripes(t.Tx, t.Header); err != nil {
		return err
	}
	t.Table.Usages = t.Header.LayoutUsages
	exempt, err := LoadQuotaExemptStripes(t.Tx, command.QuotaExemptStripeIds)
	if err != nil {
		return err
	}
	if err := usagestate.AdmitReservation(t.GetKeyspace(), command, stripes, exempt); err != nil {
		return err
	}

	for _, stripe := range stripes {
		if err := t.saveSummary(stripe, command.Paths); err != nil {
			return err
		}
		if err := t.SetValue(keyspace.EncodeKey(keyspace.PrefixSessionStripe, caller.SessionID, stripe.Id), nil); err != nil {
			return err
		}
	}
	session.RetainUntilNs, session.Purpose = max(session.RetainUntilNs, command.RetainUntilNs), command.Purpose
	if err := t.saveSession(caller, session); err != nil {
		return err
	}
	return t.saveResult(caller, command.RequestId, stripes)
}

// loadSessionStripe returns the caller's open session and one of its stripes.
func (t *Transaction) loadSessionStripe(caller SessionCaller, stripeID uint64) (*pb.ProtectSession, *pb.Stripe, error) {
	session, err := getSession(t.Tx, caller)
	if err != nil {
		return nil, nil, err
	}
	stripe, err := GetSessionStripe(t.Tx, caller.SessionID, caller.PublisherID, stripeID)
	return session, stripe, err
}

// GetSessionStripe returns a stripe that the session reserved.
func GetSessionStripe(reader kv.Reader, sessionID, publisherID, stripeID uint64) (*pb.Stripe, error) {
	stripe, err := stripestate.GetStripe(reader, stripeID)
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

// ReassignGroups moves groups of a reserved stripe, provided that each still has the generation
// from which the move was planned.
func (t *Transaction) ReassignGroups(caller SessionCaller, command *pb.ReassignGroupsCommand) error {
	session, stripe, err := t.loadSessionStripe(caller, command.StripeId)
	if err != nil {
		return err
	}
	if t.Result.Stripes, err = GetRequestResult(t.Tx, caller.SessionID, caller.PublisherID, command.RequestId); err != nil || t.Result.Stripes != nil {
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
		current, replacement := stripe.Groups[proposal.GroupIndex], stripestate.NewPlacement(proposal.Group, t.Entry.Index)
		if current.Generation != proposal.Group.Generation {
			return errcode.New(errcode.Conflict, "group %d of stripe %d has generation %d, not %d", proposal.GroupIndex, stripe.Id, current.Generation, proposal.Group.Generation)
		}
		if placement.HasSameDisks(current, replacement) && !t.HasReturnedSince(current, current.Generation) {
			continue // the writer repeats its upload
		}
		t.RetireGroup(stripe, proposal.GroupIndex, placement.SubtractGroup(current, replacement), fragmentBytes)
		stripe.Groups[proposal.GroupIndex] = replacement
		if err := placement.Validate(stripe, t.Table); err != nil {
			return err
		}
		if err := placement.ReserveGroup(t.Table, placement.SubtractGroup(replacement, current), fragmentBytes); err != nil {
			return err
		}
		t.ChangedSites[replacement.Site] = true
	}

	if err := t.QueueDeletions(stripe.Id, stripe.RetiredGroups[firstRetired:]); err != nil {
		return err
	}
	if err := t.saveSession(caller, session); err != nil {
		return err
	}
	return t.saveResult(caller, command.RequestId, []*pb.Stripe{stripe})
}

func (t *Transaction) AbortStripe(caller SessionCaller, command *pb.AbortStripeCommand) error {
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
