// Package membership is the part of the access state machine that holds sites, users, publishers
// and the target voter set. It is deterministic, and a rejected command writes nothing.
//
// A command names the authenticated site that it acts for, and changes only that site's records,
// except for approvals, the failure detector's commands and declaring a silent site lost.
package membership

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/kv"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/version"
)

// The keys of this package in the access key space.
const (
	registryKey       = "md" // SiteRegistry
	publisherCountKey = "mn" // last publisher ID, 8 bytes
	version3IndexKey  = "m3" // see GetVersion3Index, 8 bytes
	version5IndexKey  = "m5" // see GetVersion5LogIndex, 8 bytes
	admissionPrefix   = "ma" // + site: SiteAdmission
	approvalPrefix    = "mr" // + site@kind/approver: SiteApproval
	userPrefix        = "mu" // + site@name: User
	userTokenPrefix   = "mt" // + site@name: TokenRecord
	publisherPrefix   = "mp" // + site@name: Publisher
	nodePrefix        = "mi" // + site@role/name: NodeRecord
)

// getMemberKey puts the site first, so that one site's records are adjacent.
func getMemberKey(prefix, site, name string) []byte { return []byte(prefix + site + "@" + name) }

// GetRegistry returns the registry, or errcode.Unavailable from a replica that has none yet.
func GetRegistry(reader kv.Reader) (*pb.SiteRegistry, error) {
	registry := &pb.SiteRegistry{}
	found, err := kv.GetMessage(reader, []byte(registryKey), registry)
	if err == nil && !found {
		err = errcode.New(errcode.Unavailable, "this core has not yet received the federation's state")
	}
	if err != nil {
		return nil, err
	}
	return registry, nil
}

// FindSite returns the site of registry with name, or nil.
func FindSite(registry *pb.SiteRegistry, name string) *pb.Site {
	index := slices.IndexFunc(registry.GetSites(), func(site *pb.Site) bool { return site.GetName() == name })
	if index < 0 {
		return nil
	}
	return registry.GetSites()[index]
}

// GetKeyThreshold returns how many of siteCount sites must cooperate to decrypt: a third, rounded
// up, and at least 2.
func GetKeyThreshold(siteCount int) int { return max(2, (siteCount+2)/3) }

// GetRequiredApprovalCount returns how many sites' administrators must approve an admission: the
// key threshold at the federation's largest size, or all sites that are not lost if they are fewer.
func GetRequiredApprovalCount(registry *pb.SiteRegistry) int {
	return min(countSites(registry, CanApprove), GetKeyThreshold(int(registry.GetPeakSiteCount())))
}

func isMember(site *pb.Site) bool {
	return site != nil && site.GetState() != pb.SiteState_SITE_STATE_LOST
}

func countSites(registry *pb.SiteRegistry, matches func(*pb.Site) bool) (count int) {
	for _, site := range registry.GetSites() {
		if matches(site) {
			count++
		}
	}
	return count
}

// WrapCommand returns command as a command of the access group.
func WrapCommand(command *pb.MembershipCommand) *pb.AccessCommand {
	return &pb.AccessCommand{Command: &pb.AccessCommand_Membership{Membership: command}}
}

// EncodeCommand returns the encoding of WrapCommand.
func EncodeCommand(command *pb.MembershipCommand) ([]byte, error) {
	return proto.Marshal(WrapCommand(command))
}

// transaction is one command's view of the state.
type transaction struct {
	kv.Writer
	entry     kv.LogEntry
	actorSite string
	// declaredVersion is that of pb.MembershipCommand.
	declaredVersion uint32
	// registry is a private copy, which takes effect in saveRegistry.
	registry *pb.SiteRegistry
}

// Apply executes command. Its result is an encoded SiteAdmission, SiteRegistry, User or Publisher, as
// the corresponding call of the Membership service returns.
func Apply(tx kv.Writer, entry kv.LogEntry, command *pb.MembershipCommand) ([]byte, error) {
	t := &transaction{Writer: tx, entry: entry, actorSite: command.GetActorSite(), declaredVersion: command.GetDeclaredVersion()}
	result, err := t.executeCommand(command)
	if err != nil {
		return nil, err
	}
	return proto.MarshalOptions{Deterministic: true}.Marshal(result)
}

func (t *transaction) executeCommand(command *pb.MembershipCommand) (_ proto.Message, err error) {
	if founding := command.GetCreateFederation(); founding != nil {
		return t.createFederation(founding)
	}
	if t.registry, err = GetRegistry(t); err != nil {
		return nil, err
	}
	if request := command.GetJoinSite(); request != nil {
		return t.joinSite(request)
	}
	if FindSite(t.registry, t.actorSite) == nil {
		return nil, errcode.New(errcode.Denied, "site %q is not a member of the federation", t.actorSite)
	}
	actor := principal.FromSubject(command.GetActor())
	if err := principal.VerifyNotRevoked(FindSite(t.registry, t.actorSite), actor); err != nil {
		return nil, err
	}
	checkedVersion := command.GetCheckedRegistryVersion()
	isSiteSilent, unrepairedSites := command.GetIsSiteSilent(), command.GetUnrepairedSites()
	switch command := command.GetCommand().(type) {
	case *pb.MembershipCommand_ClaimEpoch:
		return t.claimEpoch(actor, command.ClaimEpoch)
	case *pb.MembershipCommand_SelectInstance:
		return t.selectInstance(command.SelectInstance)
	case *pb.MembershipCommand_RegisterNode:
		return t.registerNode(command.RegisterNode)
	case *pb.MembershipCommand_InviteSite:
		return t.inviteSite(command.InviteSite)
	case *pb.MembershipCommand_ApproveSite:
		return t.approveSite(command.ApproveSite)
	case *pb.MembershipCommand_UpdateSite:
		return t.updateSite(command.UpdateSite, checkedVersion)
	case *pb.MembershipCommand_BookAbsence:
		return t.bookAbsence(command.BookAbsence, unrepairedSites)
	case *pb.MembershipCommand_ResumeSite:
		return t.resumeSite(command.ResumeSite.GetSite())
	case *pb.MembershipCommand_LeaveSite:
		return t.leaveSite(command.LeaveSite.GetSite())
	case *pb.MembershipCommand_DeclareSiteLost:
		return t.declareSiteLost(command.DeclareSiteLost.GetSite(), isSiteSilent)
	case *pb.MembershipCommand_CompleteLeave:
		return t.completeLeave(command.CompleteLeave.GetSite(), checkedVersion)
	case *pb.MembershipCommand_SetSiteState:
		return t.setSiteState(command.SetSiteState)
	case *pb.MembershipCommand_SetVoters:
		return t.setVoters(command.SetVoters)
	case *pb.MembershipCommand_AddUser:
		return t.addUser(command.AddUser)
	case *pb.MembershipCommand_SetUserDisabled:
		return t.setUserDisabled(command.SetUserDisabled)
	case *pb.MembershipCommand_RedeemToken:
		return t.setGeneration(t.redeemToken(command.RedeemToken))
	case *pb.MembershipCommand_SignInUser:
		return t.setGeneration(t.signInUser(command.SignInUser))
	case *pb.MembershipCommand_RegisterPublisher:
		return t.registerPublisher(command.RegisterPublisher)
	case *pb.MembershipCommand_RevokeCredentials:
		if request := command.RevokeCredentials; request.GetNodeRole() != "" && t.entry.Version >= version.V2 {
			return t.revokeNode(principal.Role(request.NodeRole), request.Name)
		}
		return t.revokeCredentials(command.RevokeCredentials.GetName())
	default:
		return nil, errcode.New(errcode.Invalid, "unknown membership command")
	}
}

func (t *transaction) saveRegistry() (*pb.SiteRegistry, error) {
	t.registry.Version = t.entry.Index
	if t.entry.Version >= version.V2 {
		t.registry.FederationVersion = t.entry.Version
	}
	t.registry.PeakSiteCount = max(t.registry.PeakSiteCount, uint32(countSites(t.registry, isMember)))
	if err := t.updateTopologyVersion(); err != nil {
		return nil, err
	}
	return t.registry, kv.SetMessage(t, []byte(registryKey), t.registry)
}
