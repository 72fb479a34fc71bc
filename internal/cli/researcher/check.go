package researcher

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/client"
)

func (c commands) newProjectCheckCommand() *cobra.Command {
	var target client.Target
	var allowsExtraFiles bool
	check := c.newCommand("check PROJECT DIR", "Compare a download with the manifest", cobra.ExactArgs(2),
		func(ctx context.Context, user *client.Client, arguments []string) error {
			target.Name = arguments[0]
			checkDirectory := user.CheckExactDirectory
			if allowsExtraFiles {
				checkDirectory = user.CheckDirectory
			}
			fileCount, err := checkDirectory(ctx, target, arguments[1], c.printFailure)
			return c.printFileCount("verified", arguments[0], fileCount, err)
		})
	check.Flags().BoolVar(&allowsExtraFiles, "allow-extra", false, "accept other files in the project's directories")
	return addTagFlag(check, &target.Tag)
}
