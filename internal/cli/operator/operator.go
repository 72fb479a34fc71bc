// Package operator implements the commands with which administrators inspect and maintain the
// durable tier.
package operator

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/pb"
	"github.com/fedstore/fedstore/internal/profile"
)

// AddCommands adds the operator commands to root.
func AddCommands(root *cobra.Command, environment *command.Environment) {
	root.AddCommand(newStatusCommand(environment))
	command.GetGroup(root, "stripe", "Inspect the stripes of durable copies").AddCommand(newStripeListCommand(environment))
}

// runWithClient calls run with a client of the profile's cores.
func runWithClient(environment *command.Environment, run func(pb.DurabilityClient) error) error {
	administrator, err := profile.Open(profile.ResolveDirectory(environment.ProfileDirectory))
	if err != nil {
		return err
	}
	defer administrator.Close()
	return run(pb.NewDurabilityClient(administrator.Core))
}

func getFederationStatus(ctx context.Context, environment *command.Environment) (status *pb.FederationStatus, err error) {
	ctx, cancel := environment.WithTimeout(ctx)
	defer cancel()
	err = runWithClient(environment, func(client pb.DurabilityClient) error {
		status, err = client.GetFederationStatus(ctx, &pb.Empty{})
		return err
	})
	return status, err
}
