package operator

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/internal/base/names"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/base/principal"
	"github.com/fedstore/fedstore/internal/cli/command"
)

func newNodeSelectCommand(environment *command.Environment) *cobra.Command {
	usage := "select store|gateway|agent NAME COPY_ID"
	summary := "Make a refused copy of a node, which 'status' names, the one that acts as that node"
	return newCommand(environment, usage, summary, cobra.ExactArgs(3), runNodeSelect)
}

func runNodeSelect(ctx context.Context, s session, arguments []string) error {
	request := &pb.SelectInstanceRequest{Role: arguments[0], Name: arguments[1], CopyId: arguments[2]}
	var record *pb.NodeRecord
	err := s.waitUntilDone(ctx, func() (_ blocker, err error) {
		ctx, cancel := s.WithTimeout(ctx)
		defer cancel()
		record, err = pb.NewInstancesClient(s.Core).SelectInstance(ctx, request)
		if err != nil || principal.GetCopyID(record.Holder) == request.CopyId {
			return blocker{}, err
		}
		description := fmt.Sprintf("copy %q has not claimed the epoch; it must be running", request.CopyId)
		return blocker{description: description}, nil
	})
	if err != nil {
		return err
	}
	result := map[string]any{"copy_id": request.CopyId, "host": record.Holder.Host, "epoch": record.Epoch}
	return s.PrintResult(result, fmt.Sprintf("%s %s now runs on %s; any other copy is fenced, and keeps its files",
		request.Role, request.Name, names.EscapeText(record.Holder.Host)))
}

func newNodeDeclareLostCommand(environment *command.Environment) *cobra.Command {
	summary := "Repair the groups of a dead store of your site at once, and stop waiting for it"
	return newCommand(environment, "declare-lost STORE", summary, cobra.ExactArgs(1), runNodeDeclareLost)
}

func runNodeDeclareLost(ctx context.Context, s session, arguments []string) error {
	ctx, cancel := s.WithTimeout(ctx)
	defer cancel()
	request := &pb.DeclareStoreLostRequest{Name: arguments[0]}
	if _, err := pb.NewStorageMaintenanceClient(s.Core).DeclareStoreLost(ctx, request); err != nil {
		return err
	}
	return s.PrintResult(map[string]string{"name": request.Name, "state": "lost"},
		fmt.Sprintf("store %s is lost; 'fedstore status' shows the repair of its groups", request.Name))
}
