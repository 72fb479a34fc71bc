package federation

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/raftgroup"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/consensus"
	"github.com/fedstore/fedstore/internal/network/config"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/transport"
	"github.com/fedstore/fedstore/internal/state/access/membership"
	"github.com/fedstore/fedstore/internal/state/durability/keyspace"
)

const (
	// registryPollTimeout ends a GetDirectory call that sees no change.
	registryPollTimeout = time.Minute
	// consensusTimeout bounds one proposal or linearizable read. The caller then tries another core.
	consensusTimeout = 5 * time.Second
	// maxCommandSize bounds a membership command in bytes; the largest valid one is under 16 KiB.
	maxCommandSize = 64 << 10
)

// proposeCommand commits command and decodes its result into result.
func proposeCommand[T proto.Message](ctx context.Context, s *service, command *pb.MembershipCommand, result T) (_ T, err error) {
	var none T
	if size := proto.Size(command); size > maxCommandSize {
		return none, errcode.New(errcode.Invalid, "the request has %d bytes, expected at most %d", size, maxCommandSize)
	}
	if s.replica.GetVersion(raftgroup.Access) >= version.V2 {
		command.DeclaredVersion = transport.GetCallerVersion(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, consensusTimeout)
	defer cancel()
	outcome, err := s.replica.Propose(ctx, consensus.Proposal{Group: raftgroup.Access, Message: membership.WrapCommand(command)})
	if err != nil {
		return none, convertTimeout(ctx, err)
	}
	// The caller's next request is likely to read this replica. The command stands either way.
	_ = s.replica.WaitApplied(ctx, raftgroup.Access, outcome.Index)
	return result, proto.Unmarshal(outcome.Value, result)
}

// proposeAs commits command for the site of a caller who has role.
func proposeAs[T proto.Message](ctx context.Context, s *service, role principal.Role, command *pb.MembershipCommand, result T) (none T, _ error) {
	caller, err := transport.RequirePeer(ctx, role)
	if err != nil {
		return none, err
	}
	command.ActorSite, command.Actor = caller.Site, transport.ToSubject(caller)
	return proposeCommand(ctx, s, command, result)
}

func convertTimeout(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return errcode.New(errcode.Unavailable, "no majority of the core answered within %s", consensusTimeout)
	}
	return err
}

// getCurrentState returns the access state once it holds every command committed before the call.
func (s *service) getCurrentState(ctx context.Context) (kv.Reader, error) {
	return s.getCurrentReader(ctx, raftgroup.Access)
}

func (s *service) getCurrentReader(ctx context.Context, group raftgroup.ID) (kv.Reader, error) {
	ctx, cancel := context.WithTimeout(ctx, consensusTimeout)
	defer cancel()
	if err := s.replica.WaitLinearizable(ctx, group); err != nil {
		return nil, convertTimeout(ctx, err)
	}
	return s.replica.GetReader(group), nil
}

func (s *service) getCurrentSiteTable(ctx context.Context) (*keyspace.SiteTable, error) {
	state, err := s.getCurrentReader(ctx, raftgroup.Durability)
	if err != nil {
		return nil, err
	}
	return keyspace.LoadSiteTable(state)
}

func (s *service) getCurrentRegistry(ctx context.Context) (*pb.SiteRegistry, error) {
	state, err := s.getCurrentState(ctx)
	if err != nil {
		return nil, err
	}
	return membership.GetRegistry(state)
}

func (s *service) GetDirectory(ctx context.Context, request *pb.GetDirectoryRequest) (*pb.SiteRegistry, error) {
	caller, err := s.authenticateIgnoringTime(ctx) // A renewal needs the current addresses of the gateways.
	if err != nil {
		return nil, err
	}
	s.recordLostCore(ctx, caller)
	afterVersion := request.AfterVersion
	if request.MaxStalenessNs > 0 && s.replica.GetStaleness(raftgroup.Access) > time.Duration(request.MaxStalenessNs) {
		state, err := s.getCurrentState(ctx)
		if err != nil {
			return nil, err
		}
		current, err := membership.GetRegistry(state)
		if err != nil {
			return nil, err
		}
		afterVersion = max(afterVersion+1, current.Version) - 1
	}
	ctx, cancel := context.WithTimeout(ctx, registryPollTimeout)
	defer cancel()
	for {
		changed := s.runtime.Trust.GetChangeSignal()
		if registry := s.runtime.Trust.GetRegistry(); registry.Version > afterVersion || ctx.Err() != nil {
			return registry, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func (s *service) GetPublisher(ctx context.Context, _ *pb.Empty) (*pb.Publisher, error) {
	agent, err := transport.RequirePeer(ctx, principal.RoleAgent)
	if err != nil {
		return nil, err
	}
	// A publisher never changes, so only its absence needs a linearizable read.
	if publisher, err := membership.GetPublisher(s.replica.GetReader(raftgroup.Access), agent.Site, agent.Name); err == nil {
		return publisher, nil
	}
	state, err := s.getCurrentState(ctx)
	if err != nil {
		return nil, err
	}
	return membership.GetPublisher(state, agent.Site, agent.Name)
}

// JoinSite checks the invitation before it proposes, so that unauthenticated callers cannot write to the log.
func (s *service) JoinSite(ctx context.Context, request *pb.JoinSiteRequest) (*pb.JoinSiteResponse, error) {
	candidate := request.GetCandidate()
	if err := membership.ValidateSite(candidate); err != nil {
		return nil, err
	}
	if _, err := identity.ParseAuthorityCertificate(candidate.Name, candidate.CaCertificate); err != nil {
		return nil, err
	}
	if err := validateAddresses(append([]string{candidate.CoreAddress}, candidate.GatewayAddresses...)); err != nil {
		return nil, err
	}
	state, err := s.getCurrentState(ctx)
	if err != nil {
		return nil, err
	}
	admission, err := membership.GetAdmission(state, candidate.Name)
	if err != nil {
		return nil, err
	}
	proof := principal.EncodeJoinProof(s.runtime.Trust.GetRegistry().FederationId, candidate)
	if err := membership.VerifyTokenSignature(admission.GetToken(), proof, request.TokenSignature); err != nil {
		return nil, err
	}
	admission, err = proposeCommand(ctx, s, &pb.MembershipCommand{Command: &pb.MembershipCommand_JoinSite{JoinSite: request}}, &pb.SiteAdmission{})
	if err != nil {
		return nil, err
	}
	registry, err := membership.GetRegistry(s.replica.GetReader(raftgroup.Access))
	return &pb.JoinSiteResponse{Admission: admission, Registry: registry}, err
}

func validateAddresses(addresses []string) error {
	for _, address := range addresses {
		if err := config.ValidateAddress(address); err != nil {
			return errcode.New(errcode.Invalid, "address %.300q: %w", address, err)
		}
	}
	return nil
}

func (s *service) ReturnSite(ctx context.Context, _ *pb.Empty) (*pb.SiteRegistry, error) {
	caller, err := transport.AuthenticatePeer(ctx)
	if err != nil {
		return nil, err
	}
	if caller.Role != principal.RoleCore {
		return nil, errcode.New(errcode.Denied, "%s is refused: only a core can report the return of its site", caller)
	}
	s.recordLostCore(ctx, caller)
	if s.replica.GetAppliedIndex(raftgroup.Access) == 0 {
		// hasLeftHistory depends on this code.
		return nil, errcode.New(errcode.NotFound, "the core of site %q has an empty replica", s.runtime.Principal.Site)
	}
	registry, err := s.getCurrentRegistry(ctx)
	site := membership.FindSite(registry, caller.Site)
	if site.GetState() != pb.SiteState_SITE_STATE_LOST || site.GetRetired() {
		return registry, err
	}
	// The state machine checks this too. An old core asks many times a second, which must not fill the log.
	if declared, active := transport.GetCallerVersion(ctx), registry.FederationVersion; declared < active {
		return nil, version.NewUpgradeError(errcode.Conflict, site.Name, declared, active)
	}
	if err := s.checkReturn(ctx, registry, site); err != nil {
		return nil, err
	}
	return s.proposeState(ctx, site, pb.SiteState_SITE_STATE_UP)
}

func (s *service) InviteSite(ctx context.Context, request *pb.InviteSiteRequest) (*pb.SiteAdmission, error) {
	return proposeAs(ctx, s, principal.RoleAdmin, &pb.MembershipCommand{Command: &pb.MembershipCommand_InviteSite{InviteSite: request}}, &pb.SiteAdmission{})
}

func (s *service) ApproveSite(ctx context.Context, request *pb.ApproveSiteRequest) (*pb.SiteAdmission, error) {
	if change, isChange := membership.ParseChange(request.RequestId); isChange && change.Kind == membership.ChangeAuthority {
		if err := identity.VerifyAuthorityCertificate(change.Site, change.Certificate); err != nil {
			return nil, err
		}
	}
	return proposeAs(ctx, s, principal.RoleAdmin, &pb.MembershipCommand{Command: &pb.MembershipCommand_ApproveSite{ApproveSite: request}}, &pb.SiteAdmission{})
}

func (s *service) ListAdmissions(ctx context.Context, _ *pb.Empty) (*pb.ListAdmissionsResponse, error) {
	if _, err := transport.RequirePeer(ctx, principal.RoleAdmin); err != nil {
		return nil, err
	}
	state, err := s.getCurrentState(ctx)
	if err != nil {
		return nil, err
	}
	admissions, err := membership.ListPendingAdmissions(state)
	if err != nil {
		return nil, err
	}
	changes, err := membership.ListPendingChanges(state, s.replica.GetUnixNanos())
	return &pb.ListAdmissionsResponse{Admissions: append(admissions, changes...)}, err
}

// DeclareSiteLost gives the failure detector time to notice a site that has only just gone silent.
func (s *service) DeclareSiteLost(ctx context.Context, request *pb.SiteRequest) (*pb.SiteRegistry, error) {
	if _, err := transport.RequirePeer(ctx, principal.RoleAdmin); err != nil {
		return nil, err
	}
	command := &pb.MembershipCommand{Command: &pb.MembershipCommand_DeclareSiteLost{DeclareSiteLost: request}}
	start := time.Now()
	for range timing.Repeat(ctx, detectorInterval/4, timing.Immediately, timing.FixedDelay) {
		if time.Since(start) >= 3*unreachableTimeout {
			break
		}
		site := s.runtime.Trust.GetSite(request.Site)
		isPresent := site.GetState() == pb.SiteState_SITE_STATE_UP || site.GetState() == pb.SiteState_SITE_STATE_DRAINING
		isAway := site.GetState() == pb.SiteState_SITE_STATE_AWAY && s.replica.GetVersion(raftgroup.Access) >= version.V3
		if site == nil || !isPresent && !isAway || site.Name == s.runtime.Principal.Site ||
			s.replica.GetPeers()[site.Name].LastAnswered.After(start) {
			break
		}
		if isAway && s.isSiteSilent(ctx, site) {
			command.IsSiteSilent = true
			break
		}
	}
	return proposeAs(ctx, s, principal.RoleAdmin, command, &pb.SiteRegistry{})
}

func (s *service) UpdateSite(ctx context.Context, request *pb.UpdateSiteRequest) (*pb.SiteRegistry, error) {
	admin, err := transport.RequirePeer(ctx, principal.RoleAdmin)
	if err != nil {
		return nil, err
	}
	addresses := request.GatewayAddresses
	if request.CoreAddress != nil {
		addresses = append([]string{*request.CoreAddress}, addresses...)
	}
	if err := validateAddresses(addresses); err != nil {
		return nil, err
	}
	command := &pb.MembershipCommand{Command: &pb.MembershipCommand_UpdateSite{UpdateSite: request}}
	if len(addresses) > 0 && request.Site == admin.Site { // Apply refuses a change of another site.
		registry, err := s.getCurrentRegistry(ctx)
		site := membership.FindSite(registry, admin.Site)
		if err == nil {
			err = s.checkNewAddresses(ctx, site, request)
		}
		if err == nil && len(request.GatewayAddresses) > 0 && slices.Index(site.GetGatewayAddresses(), request.GatewayAddresses[0]) != 0 {
			err = s.checkFirstGatewayChange(ctx, registry, admin.Site)
			if registry.FederationVersion >= version.V5 {
				command.CheckedRegistryVersion = registry.Version
			}
		}
		if err != nil {
			return nil, err
		}
	}
	setsFirstGateway := len(request.GatewayAddresses) > 0 && !request.IsAddingGateway
	request.IsAddingGateway = false
	registry, err := proposeAs(ctx, s, principal.RoleAdmin, command, &pb.SiteRegistry{})
	if err == nil && setsFirstGateway {
		err = s.waitForShares(ctx, registry, admin.Site)
	}
	return registry, err
}

func (s *service) BookAbsence(ctx context.Context, request *pb.BookAbsenceRequest) (*pb.SiteRegistry, error) {
	command := &pb.MembershipCommand{Command: &pb.MembershipCommand_BookAbsence{BookAbsence: request}}
	table, err := s.getCurrentSiteTable(ctx)
	if err != nil {
		return nil, err
	}
	command.UnrepairedSites = listUnrepairedSites(table.Sites, table.GetSite(request.Site))
	return proposeAs(ctx, s, principal.RoleAdmin, command, &pb.SiteRegistry{})
}

func (s *service) ResumeSite(ctx context.Context, request *pb.SiteRequest) (*pb.SiteRegistry, error) {
	return proposeAs(ctx, s, principal.RoleAdmin, &pb.MembershipCommand{Command: &pb.MembershipCommand_ResumeSite{ResumeSite: request}}, &pb.SiteRegistry{})
}

func (s *service) LeaveSite(ctx context.Context, request *pb.SiteRequest) (*pb.SiteRegistry, error) {
	return proposeAs(ctx, s, principal.RoleAdmin, &pb.MembershipCommand{Command: &pb.MembershipCommand_LeaveSite{LeaveSite: request}}, &pb.SiteRegistry{})
}

func (s *service) AddUser(ctx context.Context, request *pb.AddUserRequest) (*pb.User, error) {
	return proposeAs(ctx, s, principal.RoleAdmin, &pb.MembershipCommand{Command: &pb.MembershipCommand_AddUser{AddUser: request}}, &pb.User{})
}

func (s *service) SetUserDisabled(ctx context.Context, request *pb.SetUserDisabledRequest) (*pb.User, error) {
	return proposeAs(ctx, s, principal.RoleAdmin, &pb.MembershipCommand{Command: &pb.MembershipCommand_SetUserDisabled{SetUserDisabled: request}}, &pb.User{})
}

func (s *service) RevokeCredentials(ctx context.Context, request *pb.RevokeCredentialsRequest) (*pb.SiteRegistry, error) {
	if request.NodeRole != "" {
		if err := s.checkNodeRevocation(ctx, request); err != nil {
			return nil, err
		}
	}
	return proposeAs(ctx, s, principal.RoleAdmin, &pb.MembershipCommand{Command: &pb.MembershipCommand_RevokeCredentials{RevokeCredentials: request}}, &pb.SiteRegistry{})
}

// checkNodeRevocation refuses a mistyped name, whose revocation would leave the intended node valid.
func (s *service) checkNodeRevocation(ctx context.Context, request *pb.RevokeCredentialsRequest) error {
	admin, err := transport.RequirePeer(ctx, principal.RoleAdmin)
	if err != nil || request.AllowUnknownNode {
		return err
	}
	state, err := s.getCurrentState(ctx)
	if err != nil {
		return err
	}
	node := principal.Principal{Site: admin.Site, Role: principal.Role(request.NodeRole), Name: request.Name}
	record, err := membership.GetNodeRecord(state, node)
	if err == nil && record.Epoch == 0 && len(record.PublicKey) == 0 {
		err = errcode.New(errcode.NotFound, "site %s has no record of a %.20s named %.80q; check the name, or pass "+
			"--allow-unknown for a node that last ran before federation version 2", node.Site, node.Role, node.Name)
	}
	return err
}

func (s *service) ListUsers(_ *pb.Empty, stream grpc.ServerStreamingServer[pb.User]) error {
	admin, err := transport.RequirePeer(stream.Context(), principal.RoleAdmin)
	if err != nil {
		return err
	}
	state, err := s.getCurrentState(stream.Context())
	if err != nil {
		return err
	}
	return membership.ScanUsers(state, admin.Site, stream.Send)
}

func (s *service) GetUser(ctx context.Context, request *pb.GetUserRequest) (*pb.User, error) {
	caller, err := transport.RequirePeer(ctx, principal.RoleGateway, principal.RoleAdmin)
	if err == nil {
		err = principal.ValidateName("user", cmp.Or(request.AgentName, request.Name))
	}
	if err != nil {
		return nil, err
	}
	state, err := s.getCurrentState(ctx)
	if err != nil {
		return nil, err
	}
	if request.AgentName != "" {
		publisher, err := membership.GetPublisher(state, caller.Site, request.AgentName)
		if err != nil {
			return nil, err
		}
		return membership.GetUser(state, publisher.Owner)
	}
	return membership.GetUser(state, request.Name+"@"+caller.Site)
}

// RedeemToken checks the token before it proposes, since the gateway relays it from an unauthenticated caller.
func (s *service) RedeemToken(ctx context.Context, request *pb.RedeemTokenRequest) (*pb.User, error) {
	gateway, err := transport.RequirePeer(ctx, principal.RoleGateway)
	if err != nil {
		return nil, err
	}
	state, err := s.getCurrentState(ctx)
	if err != nil {
		return nil, err
	}
	token, err := membership.GetUserToken(state, gateway.Site, request.Name)
	if err != nil {
		return nil, err
	}
	proof := principal.EncodeLoginProof(s.runtime.Trust.GetRegistry().FederationId, request.Name+"@"+gateway.Site, request.PublicKey)
	if err := membership.VerifyTokenSignature(token, proof, request.TokenSignature); err != nil {
		return nil, err
	}
	return proposeAs(ctx, s, principal.RoleGateway, &pb.MembershipCommand{Command: &pb.MembershipCommand_RedeemToken{RedeemToken: request}}, &pb.User{})
}

func (s *service) SignInUser(ctx context.Context, request *pb.SignInUserRequest) (*pb.User, error) {
	return proposeAs(ctx, s, principal.RoleGateway, &pb.MembershipCommand{Command: &pb.MembershipCommand_SignInUser{SignInUser: request}}, &pb.User{})
}

func (s *service) RegisterPublisher(ctx context.Context, request *pb.RegisterPublisherRequest) (*pb.Publisher, error) {
	return proposeAs(ctx, s, principal.RoleGateway, &pb.MembershipCommand{Command: &pb.MembershipCommand_RegisterPublisher{RegisterPublisher: request}}, &pb.Publisher{})
}
