package cli

import (
	"github.com/spf13/cobra"

	"github.com/fedstore/fedstore/internal/cli/command"
)

// commandSets add the subcommands.
var commandSets = []func(*cobra.Command, *command.Environment){}
