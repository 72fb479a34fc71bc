package setup

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/base/timing"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/network/profile"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

const (
	// expulsionTimeout is how long the deciding approval waits for the expulsion to take effect.
	expulsionTimeout      = 30 * time.Second
	expulsionPollInterval = 200 * time.Millisecond
)

// changeOutput is the JSON form of the approvals of a membership.Change.
type changeOutput struct {
	Site          string                `json:"site"`
	Kind          membership.ChangeKind `json:"kind"`
	RequestID     string                `json:"request_id"`
	Approvals     []string              `json:"approvals"`
	ApprovalCount int                   `json:"approval_count"`
	RequiredCount uint32                `json:"required_count"`
	Expelled      bool                  `json:"expelled"`
}

// changeTexts has the subject of each kind of change, and what follows its last approval.
var changeTexts = map[membership.ChangeKind]struct{ subject, outcome string }{
	membership.ChangeReturn: {"return", "Its administrator can now run 'fedstore site resume'."},
	membership.ChangeAuthority: {"new certificate authority",
		"Its earlier certificates are refused. It must now run 'fedstore site replace-authority --install'."},
	membership.ChangeExpulsion: {"expulsion",
		"It takes effect once no stripe, majority or key depends on the site; see 'fedstore status'."},
}

// printRequest prints a request to join, or the approvals of a change.
func printRequest(environment *command.Environment, registry *pb.SiteRegistry, request *pb.SiteAdmission) error {
	change, isChange := membership.ParseChange(request.RequestId)
	if !isChange {
		return environment.PrintResult(newAdmissionOutput(request), formatAdmission(request))
	}
	output := changeOutput{
		Site: change.Site, Kind: change.Kind, RequestID: request.RequestId, Approvals: request.Approvals,
		ApprovalCount: len(request.Approvals), RequiredCount: request.RequiredApprovalCount,
		Expelled: membership.FindSite(registry, change.Site).GetExpelled(),
	}
	outcome := "An administrator of another site approves it with: fedstore site approve " + request.RequestId
	if output.Expelled {
		outcome = "The site is expelled."
	} else if request.Admitted {
		outcome = changeTexts[change.Kind].outcome
	}
	return environment.PrintResult(output, fmt.Sprintf("The %s of site %s has %d of %d approvals: %s.\n%s",
		changeTexts[change.Kind].subject, change.Site, output.ApprovalCount, output.RequiredCount,
		strings.Join(request.Approvals, ", "), outcome))
}

func approveRequest(ctx context.Context, environment *command.Environment, admin *profile.Profile, id string) error {
	request, err := pb.NewMembershipClient(admin.Core).ApproveSite(ctx, &pb.ApproveSiteRequest{RequestId: id})
	if err != nil {
		return err
	}
	if change, _ := membership.ParseChange(id); change.Kind == membership.ChangeExpulsion && request.Admitted {
		ctx, cancel := context.WithTimeout(ctx, expulsionTimeout)
		defer cancel()
		for range timing.Repeat(ctx, expulsionPollInterval, timing.Immediately, timing.FixedDelay) {
			_ = admin.Core.RefreshRegistry(ctx) // The approval stands, and the output says if it is pending.
			if admin.Trust.GetSite(change.Site).GetExpelled() {
				break
			}
		}
	}
	return printRequest(environment, admin.Trust.GetRegistry(), request)
}

func newExpelCommand(environment *command.Environment) *cobra.Command {
	return &cobra.Command{
		Use:   "expel SITE",
		Short: "Approve the permanent expulsion of a site, on behalf of your site",
		Long: "Approve the permanent expulsion of a site. Once a key threshold of sites have approved within\n" +
			"7 days, and no stripe, majority or key depends on the site, all its certificates are refused.",
		Args: cobra.ExactArgs(1),
		RunE: runWithProfile(environment, func(ctx context.Context, admin *profile.Profile, arguments []string) error {
			if err := principal.ValidateName("site", arguments[0]); err != nil {
				return err
			}
			change := membership.Change{Site: arguments[0], Kind: membership.ChangeExpulsion}
			return approveRequest(ctx, environment, admin, change.FormatRequestID())
		}),
	}
}
