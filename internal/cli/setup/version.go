package setup

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/internal/base/version"
	"github.com/fedstore/fedstore/internal/cli/command"
)

func newVersionCommand(environment *command.Environment) *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version of this build",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			build := version.GetBuild()
			return environment.PrintResult(build, fmt.Sprintf("fedstore %s, built with %s for %s; federation version %d",
				build.Version, build.GoVersion, build.Platform, build.FederationVersion))
		},
	}
}
