package setup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/network/profile"
)

// readStatus returns at least one part.
func (r *restoreCommand) readStatus(
	ctx context.Context, admin *profile.Profile, request *pb.RestoreStatusRequest,
) (parts []*pb.RestoreStatus, _ error) {
	ctx, cancel := r.WithTimeout(ctx)
	defer cancel()
	stream, err := pb.NewSuspensionClient(admin.Core).GetRestoreStatus(ctx, request)
	for err == nil {
		var part *pb.RestoreStatus
		if part, err = stream.Recv(); err == nil {
			parts = append(parts, part)
		}
	}
	if errors.Is(err, io.EOF) && len(parts) > 0 {
		return parts, nil
	}
	return nil, err
}

type restoredUser struct {
	User     string `json:"user"`
	Disabled bool   `json:"disabled"`
}

type restoredAgent struct {
	Name  string `json:"name"`
	Owner string `json:"owner"`
}

// siteRestoreStatus has users, agents and revocations only if the site was suspended when the command began.
type siteRestoreStatus struct {
	Site               string            `json:"site"`
	Suspended          bool              `json:"suspended"`
	Users              []restoredUser    `json:"users"`
	Agents             []restoredAgent   `json:"agents"`
	RevokedCredentials []string          `json:"revoked_credentials"`
	SuspendedSites     []string          `json:"suspended_sites"`
	NameCounts         map[string]uint32 `json:"suspended_name_counts"`
	ForbidsGuests      bool              `json:"forbids_guests"`
}

func (r *restoreCommand) runForSite(ctx context.Context, admin *profile.Profile) error {
	parts, err := r.readStatus(ctx, admin, &pb.RestoreStatusRequest{})
	if err != nil {
		return err
	}
	reply, site := parts[0], admin.Principal.Site
	status := siteRestoreStatus{
		Site: site, Suspended: slices.Contains(reply.SuspendedSites, site), Users: []restoredUser{}, Agents: []restoredAgent{},
		RevokedCredentials: []string{}, SuspendedSites: append([]string{}, reply.SuspendedSites...),
		NameCounts: maps.Collect(maps.All(reply.NameCounts)), ForbidsGuests: reply.GuestPolicy == pb.GuestPolicy_GUEST_POLICY_FORBIDDEN,
	}
	lines := []string{"site " + site + " is not suspended"}
	if status.Suspended && r.confirms {
		ctx, cancel := r.WithTimeout(ctx)
		defer cancel()
		request := &pb.ConfirmSiteRequest{HistoryId: reply.History.GetId()}
		if _, err := pb.NewSuspensionClient(admin.Core).ConfirmSite(ctx, request); err != nil {
			return err
		}
		status.Suspended, lines[0] = false, "confirmed site "+site
		status.SuspendedSites = slices.DeleteFunc(status.SuspendedSites, func(other string) bool { return other == site })
	} else if status.Suspended {
		lines[0] = "site " + site + " is suspended; repeat any later 'user disable', 'user revoke-credentials', 'guest forbid' and " +
			"'site create-admin --revoke-others', then run 'fedstore restore confirm --config FILE'"
	}
	if status.ForbidsGuests {
		lines = append(lines, "  guests are forbidden")
	}
	for _, user := range reply.Users {
		status.Users, lines = append(status.Users, restoredUser{user.Address, user.Disabled}), append(lines, "  user "+user.Address)
		if user.Disabled {
			lines[len(lines)-1] += " (disabled)"
		}
	}
	for _, agent := range reply.Agents {
		status.Agents = append(status.Agents, restoredAgent{agent.Name, agent.Owner})
		lines = append(lines, "  agent "+agent.Name+" of "+agent.Owner)
	}
	for _, revocation := range reply.Revocations {
		status.RevokedCredentials = append(status.RevokedCredentials, revocation.Role+" "+revocation.Name)
		lines = append(lines, "  revoked: earlier credentials of "+revocation.Role+" "+revocation.Name)
	}
	if len(status.SuspendedSites) > 0 {
		lines = append(lines, "suspended sites: "+strings.Join(status.SuspendedSites, ", "))
	}
	for _, owner := range slices.Sorted(maps.Keys(status.NameCounts)) {
		lines = append(lines, fmt.Sprintf("suspended names of %s: %d", owner, status.NameCounts[owner]))
	}
	return r.PrintResult(status, strings.Join(lines, "\n"))
}

type absentOwnerName struct {
	Name  string `json:"name"`
	Type  string `json:"type"`
	Owner string `json:"owner"`
	// IsDone is set once this command has confirmed or transferred the name.
	IsDone bool `json:"done,omitempty"`
}

// absentOwnersStatus has the counts only after an approval.
type absentOwnersStatus struct {
	Names         []absentOwnerName `json:"names"`
	ApprovalCount uint32            `json:"approval_count,omitempty"`
	RequiredCount uint32            `json:"required_count,omitempty"`
}

// runForAbsentOwners succeeds for a recorded approval, as `site expel` does.
func (r *restoreCommand) runForAbsentOwners(ctx context.Context, admin *profile.Profile) error {
	parts, err := r.readStatus(ctx, admin, &pb.RestoreStatusRequest{Owners: &r.owners})
	if err != nil {
		return err
	}
	status := absentOwnersStatus{Names: []absentOwnerName{}}
	for _, part := range parts[1:] {
		name := absentOwnerName{Name: part.Project.GetName(), Type: "project", Owner: part.Project.GetOwner()}
		if collection := part.Collection.GetCollection(); collection != nil {
			name = absentOwnerName{Name: collection.Name, Type: "collection", Owner: collection.Owner}
		} else if group := part.Group; group != nil {
			name = absentOwnerName{Name: group.Name, Type: "group", Owner: group.Owner}
		}
		status.Names = append(status.Names, name)
	}
	if len(status.Names) == 0 {
		return r.PrintResult(status, nothingSuspendedText)
	}
	otherHeading, doneHeading := "suspended names of absent owners:", "confirmed:"
	if r.newOwner != "" {
		doneHeading = "transferred to " + r.newOwner + ", who must now run 'fedstore restore confirm':"
	}
	if r.confirms {
		last, err := r.approveNames(ctx, admin, parts[0].History, status.Names)
		if err != nil {
			return err
		}
		status.ApprovalCount, status.RequiredCount = last.ApprovalCount, last.RequiredApprovalCount
		if otherHeading = "another command has confirmed or transferred these meanwhile:"; last.RemainingCount > 0 {
			otherHeading = fmt.Sprintf("%d of %d sites have approved; these stay suspended until the others run the same command:",
				last.ApprovalCount, last.RequiredApprovalCount)
		}
	}
	lines := slices.Concat(formatNames(doneHeading, status.Names, true), formatNames(otherHeading, status.Names, false))
	return r.PrintResult(status, strings.Join(lines, "\n"))
}

// approveNames approves no other owners than those of listed, sets their IsDone, and returns the last result.
func (r *restoreCommand) approveNames(
	ctx context.Context, admin *profile.Profile, history *pb.History, listed []absentOwnerName,
) (*pb.ConfirmationResult, error) {
	request := &pb.ApproveNamesRequest{HistoryId: history.GetId(), Owners: r.owners, NewOwner: r.newOwner}
	callContext, cancel := r.WithTimeout(ctx)
	defer cancel()
	if err := admin.Core.RefreshRegistry(callContext); err != nil {
		return nil, err
	}
	byName, owners := map[string]*absentOwnerName{}, map[string]bool{}
	for index, name := range listed {
		byName[name.Name], owners[name.Owner] = &listed[index], true
	}
	if version.Decode(admin.Trust.GetRegistry().GetFederationVersion()) >= version.V5 {
		request.ListedOwners = slices.Sorted(maps.Keys(owners))
	}
	for {
		callContext, cancel := r.WithTimeout(ctx)
		result, err := pb.NewSuspensionClient(admin.Core).ApproveNames(callContext, request)
		cancel()
		for _, name := range result.GetNames() {
			if byName[name] != nil {
				byName[name].IsDone = true
			}
		}
		if err != nil || len(result.Names) == 0 || result.RemainingCount == 0 {
			return result, err
		}
	}
}

// formatNames returns heading and the names with isDone, or nothing if there is none.
func formatNames(heading string, names []absentOwnerName, isDone bool) (lines []string) {
	for _, name := range names {
		if name.IsDone == isDone {
			lines = append(lines, "  "+name.Type+" "+name.Name+" of "+name.Owner)
		}
	}
	if len(lines) == 0 {
		return nil
	}
	return append([]string{heading}, lines...)
}
