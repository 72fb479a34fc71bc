package cli

import (
	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/internal/cli/command"
	"github.com/fedstore/fedstore/internal/cli/operator"
	"github.com/fedstore/fedstore/internal/cli/recovery"
	"github.com/fedstore/fedstore/internal/cli/researcher"
	"github.com/fedstore/fedstore/internal/cli/setup"
	"github.com/fedstore/fedstore/internal/cli/simulator"
	"github.com/fedstore/fedstore/internal/cli/webaccess"
)

// commandSets add the subcommands.
var commandSets = []func(*cobra.Command, *command.Environment){
	researcher.AddCommands,
	webaccess.AddCommands,
	operator.AddCommands,
	recovery.AddCommands,
	setup.AddCommands,
	setup.AddRestoreCommands,
	simulator.AddCommands,
}
