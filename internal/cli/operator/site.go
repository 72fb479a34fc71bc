package operator

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/statustext"
	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/state/access/membership"
)

func newSiteListCommand(environment *command.Environment) *cobra.Command {
	return newCommand(environment, "list", "List the sites with their states and pledges", cobra.NoArgs, func(ctx context.Context, s session, _ []string) error {
		status, err := s.getStatus(ctx)
		if err != nil {
			return err
		}
		if !status.Current {
			s.PrintMessage("%s", statustext.FormatStaleWarning(status))
		}
		if !s.JSON {
			return s.PrintResult(nil, formatSites(status))
		}
		for _, site := range status.Sites {
			if err := s.PrintJSON(toSiteJSON(site)); err != nil {
				return err
			}
		}
		return nil
	})
}

func newSiteLeaveCommand(environment *command.Environment) *cobra.Command {
	summary := "Move your site's fragments, vote and key share to other sites; 'site resume' cancels"
	return newCommand(environment, "leave SITE", summary, cobra.ExactArgs(1), func(ctx context.Context, s session, arguments []string) error {
		name := arguments[0]
		requestContext, cancel := s.WithTimeout(ctx)
		defer cancel()
		if _, err := pb.NewMembershipClient(s.Core).LeaveSite(requestContext, &pb.SiteRequest{Site: name}); err != nil {
			return err
		}
		var site *pb.SiteStatus
		err := s.waitUntilDone(ctx, func() (blocker, error) {
			status, err := s.getStatus(ctx)
			if err != nil {
				return blocker{}, err
			}
			position := slices.IndexFunc(status.Sites, func(site *pb.SiteStatus) bool { return site.Name == name })
			if position < 0 || !status.Current {
				return blocker{description: "no core with a current state has answered"}, nil
			}
			site = status.Sites[position]
			return getLeaveBlocker(status, site)
		})
		if err != nil {
			return err
		}
		return s.PrintResult(toSiteJSON(site), fmt.Sprintf("%s has left the federation; its nodes can be stopped and its disks erased", names.EscapeText(name)))
	})
}

func getLeaveBlocker(status *pb.FederationStatus, site *pb.SiteStatus) (blocker, error) {
	switch {
	case site.State == pb.SiteState_SITE_STATE_UP:
		return blocker{}, errcode.New(errcode.Conflict, "site %s was resumed, so it is not leaving", site.Name)
	case site.UsedBytes > 0:
		return newFragmentBlocker(site.Name, site.UsedBytes, site.Name, site.State), nil
	case status.LeaveBlocker != "":
		return blocker{description: names.EscapeText(status.LeaveBlocker)}, nil
	case slices.Contains(status.Voters, site.Name):
		return blocker{description: site.Name + " is handing over its vote"}, nil
	case slices.Contains(status.KeyHolders, site.Name):
		return blocker{description: fmt.Sprintf("%s is handing over its key share, which needs %d other holders, "+
			"and waits for each until its grace period ends", site.Name, status.KeyThreshold+2)}, nil
	case site.State != pb.SiteState_SITE_STATE_LOST:
		return blocker{description: site.Name + " is " + membership.FormatState(site.State)}, nil
	default:
		return blocker{}, nil
	}
}
