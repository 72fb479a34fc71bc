package operator

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/cli/command"
)

type releaseJSON struct {
	ID                    uint64   `json:"id,string"`
	Released              bool     `json:"released"`
	Approvals             []string `json:"approvals"`
	RequiredApprovalCount uint32   `json:"required_approval_count"`
}

// restoreJSON describes the last restore. The counts are from the stores that answer.
type restoreJSON struct {
	releaseJSON
	PreservedCount uint64 `json:"preserved_count"`
	PreservedBytes uint64 `json:"preserved_bytes"`
}

func toReleaseJSON(release *pb.RestoreRelease) releaseJSON {
	return releaseJSON{
		release.RestoreId, release.IsReleased, append([]string{}, release.Approvals...), release.RequiredApprovalCount,
	}
}

// toRestoreJSON returns nil if the metadata has never been restored.
func toRestoreJSON(status *pb.FederationStatus) *restoreJSON {
	if status.Restore == nil {
		return nil
	}
	result := &restoreJSON{releaseJSON: toReleaseJSON(status.Restore)}
	for _, site := range status.Sites {
		for _, store := range site.Maintenance {
			result.PreservedCount += store.PreservedCount
			result.PreservedBytes += store.PreservedBytes
		}
	}
	return result
}

func (r releaseJSON) formatProgress() string {
	if r.Released {
		return "released; the stores delete those that no manifest needs"
	}
	text := fmt.Sprintf("kept until %d sites have run 'fedstore stripe approve-release %d'",
		r.RequiredApprovalCount, r.ID)
	if len(r.Approvals) > 0 {
		text += "; approved by " + names.EscapeText(strings.Join(r.Approvals, ", "))
	}
	return text
}

func formatPreserved(status *pb.FederationStatus) string {
	restore := toRestoreJSON(status)
	if restore == nil || restore.PreservedCount == 0 && restore.Released {
		return ""
	}
	if restore.PreservedCount == 0 {
		return "Preserved:      every stripe and backup from before the last restore; " + restore.formatProgress() + "\n"
	}
	return fmt.Sprintf("Preserved:      %d fragments (%s) that the restored metadata lacks; %s\n",
		restore.PreservedCount, humanize.IBytes(restore.PreservedBytes), restore.formatProgress())
}

func newApproveReleaseCommand(environment *command.Environment) *cobra.Command {
	summary := "Approve, for your site, the deletion of the fragments that a restored backup lacks"
	return newCommand(environment, "approve-release RESTORE_ID", summary, cobra.ExactArgs(1), runApproveRelease)
}

func runApproveRelease(ctx context.Context, s session, arguments []string) error {
	restoreID, err := strconv.ParseUint(arguments[0], 10, 64)
	if err != nil {
		return errcode.New(errcode.Invalid, "RESTORE_ID is %.80q; expected the number that 'fedstore status' shows",
			arguments[0])
	}
	ctx, cancel := s.WithTimeout(ctx)
	defer cancel()
	request := &pb.ApproveReleaseRequest{RestoreId: restoreID}
	release, err := pb.NewStorageMaintenanceClient(s.Core).ApproveRelease(ctx, request)
	if err != nil {
		return err
	}
	result := toReleaseJSON(release)
	return s.PrintResult(result, "the preserved fragments are "+result.formatProgress())
}
