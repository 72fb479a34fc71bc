package keyepoch

import (
	"bytes"
	"slices"
	"strings"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/format/threshold"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

const (
	pointSize = 32
	// maxBundleFieldSize bounds an encrypted share (80 bytes) and a signature (64).
	maxBundleFieldSize = 256
)

// Apply applies command. A step that does not fit the open attempt is an errcode.Conflict error.
func Apply(tx kv.Writer, entry kv.LogEntry, command *pb.KeyCommand) ([]byte, error) {
	state, err := GetState(tx)
	if err != nil {
		return nil, err
	}
	registry, err := membership.GetRegistry(tx)
	if err != nil {
		return nil, err
	}
	if err := applyStep(state, registry, entry, command); err != nil {
		return nil, err
	}
	state.Version = entry.Index
	return nil, setState(tx, state)
}

// applyStep changes state, which the caller discards after an error.
func applyStep(state *pb.KeyState, registry *pb.SiteRegistry, entry kv.LogEntry, command *pb.KeyCommand) error {
	epoch, site := command.GetEpoch(), command.GetSite()
	switch command.GetStep().(type) {
	case nil:
		return errcode.New(errcode.Invalid, "key command for epoch %d has no step", epoch)
	case *pb.KeyCommand_Open:
		return openAttempt(state, command)
	case *pb.KeyCommand_Adopt:
		return adoptEpoch(state, entry, site, command.GetAdopt())
	case *pb.KeyCommand_ReportMissingShare:
		for _, key := range ListKeys(state) {
			if holder := GetHolder(key, site); holder != nil && key.GetEpoch() == epoch {
				holder.ShareMissing = true
				return nil
			}
		}
		return errcode.New(errcode.Conflict,
			"site %q is not a holder of key epoch %d, or the current epoch %d differs", site, epoch,
			ListKeys(state).GetNewestEpoch())
	}

	attempt := state.GetAttempt()
	if attempt == nil || attempt.GetEpoch() != epoch {
		return errcode.New(errcode.Conflict, "no attempt for key epoch %d is open", epoch)
	}
	switch step := command.GetStep().(type) {
	case *pb.KeyCommand_Join:
		if !slices.ContainsFunc(registry.GetSites(), func(member *pb.Site) bool { return member.GetName() == site }) {
			return errcode.New(errcode.Denied, "site %q is not in the federation", site)
		}
		return joinAttempt(state, site, step.Join)
	case *pb.KeyCommand_StartDealing:
		if attempt.GetPhase() != pb.KeyPhase_KEY_PHASE_JOIN {
			return nil
		}
		return startDealing(state, registry, command.GetExcludedSites(), entry)
	case *pb.KeyCommand_Deal:
		return addBundle(attempt, site, step.Deal)
	case *pb.KeyCommand_Confirm:
		return confirmAttempt(state, site, step.Confirm.GetCommitments(), entry.TimeNanos)
	default: // abandon
		if site != "" && GetParticipant(attempt, site) == nil {
			return errcode.New(errcode.Conflict, "site %q is not a participant in the attempt for key epoch %d", site, epoch)
		}
		state.Attempt = nil
		return nil
	}
}

func openAttempt(state *pb.KeyState, command *pb.KeyCommand) error {
	epoch, keyID, source := command.GetEpoch(), command.GetKeyId(), command.GetSource()
	if state.GetAttempt() != nil && state.GetAttempt().GetEpoch() == epoch {
		return nil
	}
	if state.GetAttempt() != nil || epoch != state.GetLastEpoch()+1 {
		return errcode.New(errcode.Conflict, "cannot open key epoch %d: the last attempt is for epoch %d", epoch, state.GetLastEpoch())
	}
	keys := ListKeys(state)
	current := keys.Find(keyID)
	if current == nil && keyID != 0 && (keyID != epoch || len(keys) == 0) {
		return errcode.New(errcode.Conflict, "cannot open key epoch %d: key %d does not exist", epoch, keyID)
	}
	if source != nil {
		if _, err := threshold.ParseSharing(source); err != nil || !IsSameKey(source, current) {
			return errcode.New(errcode.Invalid, "source epoch %d is malformed or not of key %d", source.GetEpoch(),
				keyID)
		}
	}
	state.Attempt, state.LastEpoch = &pb.KeyAttempt{Epoch: epoch, KeyId: keyID, Source: source}, epoch
	return nil
}

func startDealing(state *pb.KeyState, registry *pb.SiteRegistry, excludedSites []string, entry kv.LogEntry) error {
	sites := ListNextHolders(ListKeys(state), state.GetAttempt().GetKeyId(), registry, excludedSites, entry.Version)
	plan, err := PlanDealing(state, sites, entry.TimeNanos)
	if err != nil {
		return err
	}
	if entry.Version >= version.V2 {
		plan.LowestThreshold, plan.ExpulsionIndex = plan.GetThreshold(), membership.GetLastExpulsionIndex(registry)
		if current := getAttemptKey(state); current != nil {
			plan.LowestThreshold, plan.ExpulsionIndex = GetLowestThreshold(current), current.GetExpulsionIndex()
		}
	}
	if source := GetSource(state); entry.Version >= version.V4 && source != nil {
		limitDealers(plan, source.GetThreshold())
	}
	state.Attempt = plan
	return nil
}

// limitDealers keeps the first dealerCount dealers of plan. A resharing interpolates the deals of the lowest share indexes,
// which follow the order of the participants, so the deals of the others would be logged and verified, but never used.
func limitDealers(plan *pb.KeyAttempt, dealerCount uint32) {
	for _, participant := range plan.GetParticipants() {
		if participant.Dealer = participant.Dealer && dealerCount > 0; participant.Dealer {
			dealerCount--
		}
	}
}

func checkPhase(attempt *pb.KeyAttempt, expected pb.KeyPhase) error {
	if attempt.GetPhase() != expected {
		return errcode.New(errcode.Conflict, "the attempt for key epoch %d is in %v, expected %v", attempt.GetEpoch(), attempt.GetPhase(), expected)
	}
	return nil
}

// joinAttempt replaces an earlier entry of site, whose gateway may have restarted since.
func joinAttempt(state *pb.KeyState, site string, join *pb.KeyJoin) error {
	attempt, source := state.GetAttempt(), GetSource(state)
	if err := checkPhase(attempt, pb.KeyPhase_KEY_PHASE_JOIN); err != nil {
		return err
	}
	participants := slices.DeleteFunc(attempt.GetParticipants(), func(other *pb.KeyParticipant) bool { return other.GetSite() == site })
	if len(join.GetSessionKey()) != pointSize ||
		slices.ContainsFunc(participants, func(other *pb.KeyParticipant) bool { return bytes.Equal(other.GetSessionKey(), join.GetSessionKey()) }) {
		return errcode.New(errcode.Invalid, "session key of site %q has %d bytes or is in use, expected %d new bytes", site, len(join.GetSessionKey()), pointSize)
	}
	isDealer := source == nil
	if holder := GetHolder(source, site); holder != nil {
		isDealer = join.GetShareEpoch() == source.GetEpoch()
		holder.ShareMissing = !isDealer
	}
	attempt.Participants = append(participants, &pb.KeyParticipant{Site: site, SessionKey: join.GetSessionKey(), Dealer: isDealer})
	slices.SortFunc(attempt.Participants, func(a, b *pb.KeyParticipant) int { return strings.Compare(a.GetSite(), b.GetSite()) })
	return nil
}

func checkCommitments(attempt *pb.KeyAttempt, site string, commitments [][]byte) error {
	if len(commitments) != int(attempt.GetThreshold()) || slices.ContainsFunc(commitments, func(point []byte) bool { return len(point) != pointSize }) {
		return errcode.New(errcode.Invalid, "site %q sent %d commitments, expected %d of %d bytes", site, len(commitments), attempt.GetThreshold(), pointSize)
	}
	return nil
}

// addBundle keeps a dealer's first bundle, so that all participants see the same one.
func addBundle(attempt *pb.KeyAttempt, site string, bundle *pb.KeyDealBundle) error {
	dealer := GetParticipant(attempt, site)
	if !dealer.GetDealer() {
		return errcode.New(errcode.Conflict, "site %q is not a dealer in the attempt for key epoch %d", site, attempt.GetEpoch())
	}
	if dealer.GetBundle() != nil {
		return nil
	}
	if err := checkPhase(attempt, pb.KeyPhase_KEY_PHASE_DEAL); err != nil {
		return err
	}
	if err := checkCommitments(attempt, site, bundle.GetCommitments()); err != nil {
		return err
	}
	isOversized := func(field []byte) bool { return len(field) > maxBundleFieldSize }
	if shares := bundle.GetEncryptedShares(); len(shares) != len(attempt.GetParticipants()) || slices.ContainsFunc(shares, isOversized) || isOversized(bundle.GetSignature()) {
		return errcode.New(errcode.Invalid, "bundle of site %q has %d shares, expected %d, and no field over %d bytes", site, len(shares), len(attempt.GetParticipants()), maxBundleFieldSize)
	}
	dealer.Bundle = bundle
	if !slices.ContainsFunc(attempt.GetParticipants(), func(other *pb.KeyParticipant) bool { return other.GetDealer() && other.GetBundle() == nil }) {
		attempt.Phase = pb.KeyPhase_KEY_PHASE_CONFIRM
	}
	return nil
}

// confirmAttempt records that site has stored its share. The last confirmation activates the epoch.
func confirmAttempt(state *pb.KeyState, site string, commitments [][]byte, nowNanos int64) error {
	attempt, current := state.GetAttempt(), getAttemptKey(state)
	if err := checkPhase(attempt, pb.KeyPhase_KEY_PHASE_CONFIRM); err != nil {
		return err
	}
	participant := GetParticipant(attempt, site)
	if participant == nil {
		return errcode.New(errcode.Conflict, "site %q is not a participant in the attempt for key epoch %d", site, attempt.GetEpoch())
	}
	if err := checkCommitments(attempt, site, commitments); err != nil {
		return err
	}
	if current.GetEpoch() != 0 && !bytes.Equal(commitments[0], current.GetPublicKey()) {
		return errcode.New(errcode.Invalid, "site %q confirmed public key %x, expected %x", site, commitments[0], current.GetPublicKey())
	}
	if attempt.GetCommitments() != nil && !slices.EqualFunc(commitments, attempt.GetCommitments(), bytes.Equal) {
		return errcode.New(errcode.Invalid, "site %q confirmed other commitments for key epoch %d than the sites before it", site, attempt.GetEpoch())
	}
	attempt.Commitments, participant.Confirmed = commitments, true
	if !slices.ContainsFunc(attempt.GetParticipants(), func(other *pb.KeyParticipant) bool { return !other.GetConfirmed() }) {
		epoch := threshold.NewEpoch(attempt, commitments)
		epoch.ActivatedNs = nowNanos
		activateEpoch(state, epoch)
	}
	return nil
}
