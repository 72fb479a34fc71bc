package setup

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/host"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/network/enrollment"
	"github.com/fedstore/fedstore/internal/network/identity"
	"github.com/fedstore/fedstore/internal/network/profile"
)

// admissionOutput is the JSON form of an invitation or a request to join.
type admissionOutput struct {
	Site                  string                    `json:"site"`
	RequestID             string                    `json:"request_id"`
	Admitted              bool                      `json:"admitted"`
	Approvals             []string                  `json:"approvals"`
	RequiredApprovalCount uint32                    `json:"required_approval_count"`
	CoreAddress           string                    `json:"core_address,omitempty"`
	Regions               []string                  `json:"regions,omitempty"`
	PledgedBytes          uint64                    `json:"pledged_bytes"`
	ConfigFiles           map[principal.Role]string `json:"config_files,omitempty"`
}

func newAdmissionOutput(admission *pb.SiteAdmission) admissionOutput {
	candidate := admission.GetCandidate()
	return admissionOutput{
		Site: admission.Site, RequestID: admission.RequestId, Admitted: admission.Admitted,
		Approvals: admission.Approvals, RequiredApprovalCount: admission.RequiredApprovalCount,
		CoreAddress: candidate.GetCoreAddress(), Regions: candidate.GetRegions(), PledgedBytes: candidate.GetPledgeBytes(),
	}
}

func formatAdmission(admission *pb.SiteAdmission) string {
	candidate, approvers := admission.GetCandidate(), strings.Join(admission.Approvals, ", ")
	switch {
	case admission.Admitted:
		return fmt.Sprintf("Site %s is admitted.", admission.Site)
	case candidate == nil:
		return fmt.Sprintf("Site %s was invited by %s and has not asked to join. The token expires at %s.",
			admission.Site, approvers, time.Unix(0, admission.Token.GetExpiresNs()).UTC().Format(time.RFC3339))
	default:
		return fmt.Sprintf("Site %s (%s, regions %s, pledge %s) needs the approval of %d sites and has that of %s.\nAn administrator of another site approves it with: fedstore site approve %s",
			admission.Site, candidate.CoreAddress, strings.Join(candidate.Regions, ", "), humanize.IBytes(candidate.PledgeBytes),
			admission.RequiredApprovalCount, approvers, admission.RequestId)
	}
}

func newInviteCommand(environment *command.Environment) *cobra.Command {
	var lifetime time.Duration
	subcommand := &cobra.Command{
		Use:   "invite SITE",
		Short: "Print a single-use token with which SITE can ask to join",
		Long:  "Print a single-use token with which SITE can ask to join. It counts as your site's approval, and replaces any\nearlier invitation of SITE.",
		Args:  cobra.ExactArgs(1),
		RunE: runWithProfile(environment, func(ctx context.Context, admin *profile.Profile, arguments []string) error {
			if err := principal.ValidateName("site", arguments[0]); err != nil {
				return err
			}
			token, err := newToken(ctx, admin, enrollment.SiteToken, arguments[0])
			if err != nil {
				return err
			}
			request := &pb.InviteSiteRequest{Site: token.Name, TokenPublicKey: token.GetPublicKey(), LifetimeNs: int64(lifetime)}
			if _, err := pb.NewMembershipClient(admin.Core).InviteSite(ctx, request); err != nil {
				return err
			}
			return printToken(environment, token, lifetime, "fedstore site join --token-file FILE ...")
		}),
	}
	registerLifetimeFlag(subcommand, &lifetime)
	return subcommand
}

func newJoinCommand(environment *command.Environment) *cobra.Command {
	var flags siteFlags
	subcommand := &cobra.Command{
		Use:   "join",
		Short: "Ask to join a federation with an invitation",
		Long:  "Ask to join a federation with an invitation. It labels the disks, writes the configuration of the site's core,\ngateway and store, and creates the administrator's profile in --profile. The nodes can be started at once; they\nwait until enough sites have approved the request.",
		Args:  cobra.NoArgs,
		RunE: func(subcommand *cobra.Command, _ []string) error {
			token, err := readToken(subcommand, "token-file", enrollment.SiteToken)
			if err != nil {
				return err
			}
			plan, err := flags.planInstallation(environment, token.Name)
			if err != nil {
				return err
			}
			ctx, cancel := environment.WithTimeout(subcommand.Context())
			defer cancel()
			admission, err := joinFederation(ctx, environment.Host, plan, token)
			if err != nil {
				return err
			}
			output := newAdmissionOutput(admission)
			output.ConfigFiles = plan.getConfigPaths()
			return environment.PrintResult(output, formatAdmission(admission)+"\n"+plan.formatNextSteps())
		},
	}
	flags.registerFlags(subcommand)
	subcommand.Flags().String("token-file", "", "file with the output of 'fedstore site invite', or - for standard input")
	markRequired(subcommand, "token-file")
	return subcommand
}

// joinFederation saves the site's authority before it uses the token, and an interrupted run finds
// it again, so that the single-use token is never spent on a key that no longer exists.
func joinFederation(ctx context.Context, machine host.Host, plan *installation, token *enrollment.Token) (*pb.SiteAdmission, error) {
	proxy, err := plan.flags.proxy.parseProxy()
	if err != nil {
		return nil, err
	}
	proxy.Host = machine
	gatewayState := plan.gateway.OpenState()
	authority, err := identity.LoadAuthority(gatewayState, token.Name)
	isNewAuthority := err != nil
	if trust, err := identity.LoadTrust(gatewayState); isNewAuthority || err == nil && trust.GetRegistry().FederationId != token.Issuer.FederationId {
		if err := plan.requireEmptyState(); err != nil {
			return nil, err
		}
		if authority, err = identity.NewAuthority(token.Name); err != nil {
			return nil, err
		}
		if err := plan.saveAuthority(authority); err != nil {
			return nil, errors.Join(err, plan.eraseState())
		}
	}
	plan.site.CaCertificate = authority.GetCertificate().Raw
	response, err := enrollment.JoinSite(ctx, token, plan.site, proxy)
	if code := errcode.Get(err); isNewAuthority && (code == errcode.Denied || code == errcode.Invalid) {
		err = errors.Join(err, plan.eraseState())
	}
	if err != nil {
		return nil, err
	}
	// A refused request leaves the disks unlabelled, so that they can join under another name.
	if err := labelDisks(response.Registry, plan.store, nil); err != nil {
		return nil, err
	}
	if err := plan.saveAuthority(authority); err != nil { // Now also on a labelled disk.
		return nil, err
	}
	return response.Admission, plan.writeFiles(authority, response.Registry)
}

func newRequestsCommand(environment *command.Environment) *cobra.Command {
	return &cobra.Command{
		Use:   "requests",
		Short: "List the invitations and the requests that await approval",
		Args:  cobra.NoArgs,
		RunE: runWithProfile(environment, func(ctx context.Context, admin *profile.Profile, _ []string) error {
			response, err := pb.NewMembershipClient(admin.Core).ListAdmissions(ctx, &pb.Empty{})
			for _, admission := range response.GetAdmissions() {
				if err := printRequest(environment, admin.Trust.GetRegistry(), admission); err != nil {
					return err
				}
			}
			return err
		}),
	}
}

func newApproveCommand(environment *command.Environment) *cobra.Command {
	return &cobra.Command{
		Use:   "approve REQUEST_ID",
		Short: "Approve a site's request, such as one to join or return, on behalf of your site",
		Args:  cobra.ExactArgs(1),
		RunE: runWithProfile(environment, func(ctx context.Context, admin *profile.Profile, arguments []string) error {
			return approveRequest(ctx, environment, admin, strings.ToValidUTF8(arguments[0], "?"))
		}),
	}
}
